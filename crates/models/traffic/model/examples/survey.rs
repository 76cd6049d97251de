//! Tells `benchmarks/check-morning.py` what a run's tables do not: the city's geometry and its fastest paths.
//!
//!     survey SCENARIO FOLDER [KEY=VALUE ...] < PAIRS
//!
//! Writes `links.bin` and `intersections.bin` to FOLDER, as little-endian records. Then prints, as JSON, the
//! city's size, each hot spot's trips, and the fastest free-flow time for each input line `ORIGIN DESTINATION`.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};
use std::error::Error;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use tidewarp_model::{LpId, Model, Scenario};
use tidewarp_traffic::{Network, SyntheticTraffic};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [scenario, folder, overrides @ ..] = &arguments[..] else {
        return Err("usage: survey SCENARIO FOLDER [KEY=VALUE ...] < PAIRS".into());
    };
    let city = SyntheticTraffic::from_scenario(&Scenario::load(Path::new(scenario), overrides)?)?.network;
    let create = |name| File::create(Path::new(folder).join(name)).map(BufWriter::new);

    let mut file = create("intersections.bin")?;
    for intersection in 0..city.intersections() {
        file.write_all(city.location(intersection).map(f64::to_le_bytes).as_flattened())?;
    }
    file.flush()?;

    let (mut file, mut exits) = (create("links.bin")?, vec![Vec::new(); city.intersections() as usize]);
    for link in city.all_links() {
        let record = [link.id, link.from, link.to, link.free_flow_ms, link.storage, link.length_m.to_bits()];
        file.write_all(record.map(u32::to_le_bytes).as_flattened())?;
        exits[link.from as usize].push((link.to, link.free_flow_ms));
    }
    file.flush()?;

    let mut fastest_ms = Vec::new();
    for line in std::io::stdin().lines() {
        let line = line?;
        let (origin, destination) = line.split_once(' ').ok_or("expected two intersections on a line")?;
        fastest_ms.push(fastest(&exits, origin.parse()?, destination.parse()?).ok_or("there is no path")?);
    }
    let trips: Vec<_> = city.hot_spot_trips().iter().map(|trips| [trips.start, trips.end]).collect();
    println!(
        r#"{{"size_m": {:?}, "hot_spot_trips": {trips:?}, "fastest_ms": {fastest_ms:?}}}"#,
        city.size_m()
    );
    Ok(())
}

/// Dijkstra's search, which knows nothing of how the city routes its vehicles.
fn fastest(exits: &[Vec<(LpId, u32)>], origin: LpId, destination: LpId) -> Option<u32> {
    let (mut settled, mut frontier) = (HashSet::new(), BinaryHeap::from([Reverse((0, origin))]));
    while let Some(Reverse((time, at))) = frontier.pop() {
        if at == destination {
            return Some(time);
        }
        if settled.insert(at) {
            frontier.extend(exits[at as usize].iter().map(|&(to, drive)| Reverse((time + drive, to))));
        }
    }
    None
}
