//! `tidewarp import`: read, route, compile, and write a scenario.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use tidewarp_model::{Time, format_clock};

use crate::compiled::{Compiled, compile};
use crate::demand::{Demand, Reason};
use crate::formats::{self, Dataset, Factors};
use crate::labels::{Labels, write_table};
use crate::network::FILE_KEY;
use crate::options::Options;
use crate::problem::{Notes, Place, Result};
use crate::roads::{Link, Roads};
use crate::routing::{assign, volumes};
use crate::units::{HOUR, LATEST};

const SCENARIO_FILE: &str = "scenario.toml";
const COMPILED_FILE: &str = "network.bin";
const SKIPPED_FILE: &str = "skipped_trips.csv";

/// What an import made, and what it had to assume or leave out.
#[derive(Debug)]
pub struct Summary {
    pub scenario: PathBuf,
    pub intersections: usize,
    pub links: usize,
    pub trips: usize,
    pub skipped: BTreeMap<Reason, u64>,
    pub notes: Vec<String>,
}

pub fn import(options: &Options) -> Result<Summary> {
    let scenario = options.out.join(SCENARIO_FILE);
    if scenario.exists() {
        return Err(
            Place::whole(&scenario).error("this file exists already", "remove it, or give another --out")
        );
    }
    let mut notes = Notes::default();
    let Dataset { mut roads, mut demand, factors } = formats::read(options, &mut notes)?;
    assign(&roads, &mut demand, options.rounds, factors.flow);
    roads.restore_unwanted();
    let too_large = |limit| Place::whole(&options.path).error(limit, "simplify the network, or use --sample");
    let compiled = compile(&roads, &demand).map_err(too_large)?;

    let mut skipped = BTreeMap::new();
    demand.skipped.iter().for_each(|row| *skipped.entry(row.reason).or_default() += row.trips);
    let (intersections, links, trips) = (roads.nodes.len(), roads.links.len(), demand.trips.len());
    let summary = Summary { scenario, intersections, links, trips, skipped, notes: notes.lines() };
    let text = scenario_text(&summary, &roads, &demand, factors);
    write_folder(&options.out, compiled, &demand, &text)
        .map_err(|error| Place::whole(&options.out).error(error, "give an --out that can be written"))?;
    Ok(summary)
}

fn write_folder(folder: &Path, compiled: Vec<u8>, demand: &Demand, scenario: &str) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    fs::write(folder.join(COMPILED_FILE), &compiled)?;
    Compiled::open(compiled.into()).and_then(Labels::read).map_err(io::Error::other)?.write_tables(folder)?;
    let headings = "reason,origin,destination,trips,person_id,leg";
    write_table(&folder.join(SKIPPED_FILE), headings, demand.skipped.iter())?;
    // Last, so that a scenario never stands without its data.
    fs::write(folder.join(SCENARIO_FILE), scenario)
}

fn scenario_text(summary: &Summary, roads: &Roads, demand: &Demand, factors: Factors) -> String {
    let volumes = volumes(roads, demand);
    let busiest = roads.links.iter().zip(&volumes).max_by_key(|(_, volume)| **volume);
    let example = busiest.map_or("", |(link, _)| &link.id);
    let [start, end] = span(roads, demand, &volumes, factors).map(format_clock);
    let Factors { flow, storage } = factors;
    let comments: String = summary
        .to_string()
        .lines()
        .map(|line| format!("# {}\n", line.replace(char::is_control, " ")))
        .collect();
    format!(
        r#"{comments}
model = "traffic"
seed = 1
start = "{start}"
end = "{end}"

[files]
{FILE_KEY} = "{COMPILED_FILE}"

[network]
flow_factor = {flow:?}
storage_factor = {storage:?}

# To close links for a period, or to narrow them with a capacity between 0 and 1:
# [[incident]]
# links = [{example:?}]
# from = "{start}"
# to = "{end}"
# capacity = 0
"#
    )
}

/// Whole hours, from before the first departure until the traffic should be over: the last arrival at free
/// flow, and then the time that the most overloaded link needs to clear its peak hour's backlog.
fn span(roads: &Roads, demand: &Demand, volumes: &[u64], factors: Factors) -> [Time; 2] {
    let seconds = |links: &Vec<usize>| links.iter().map(|&link| roads.links[link].free_flow_s).sum();
    let route_seconds: Vec<f64> = demand.routes.iter().map(seconds).collect();
    let arrivals = demand
        .trips
        .iter()
        .filter_map(|trip| Some(trip.depart + (route_seconds[trip.route?] * 1000.0) as Time));
    let hours_of_work = |(link, &volume): (&Link, &u64)| volume as f64 / (link.capacity * factors.flow);
    let worst = roads.links.iter().zip(volumes).map(hours_of_work).fold(0.0, f64::max);
    let backlog = (worst * demand.peak_hour_share() * HOUR as f64).min(LATEST as f64) as Time;

    let start = demand.trips.iter().map(|trip| trip.depart).min().unwrap_or(0) / HOUR * HOUR;
    [start, (arrivals.max().unwrap_or(start) + backlog + 1).next_multiple_of(HOUR)]
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { intersections, links, trips, .. } = self;
        write!(out, "Imported {intersections} intersections, {links} links and {trips} trips.")?;
        for (reason, count) in &self.skipped {
            write!(out, "\n  skipped: {count} trips that {}, listed in {SKIPPED_FILE}", reason.describe())?;
        }
        self.notes.iter().try_for_each(|note| write!(out, "\n  note: {note}"))
    }
}
