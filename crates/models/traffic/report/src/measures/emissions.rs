//! What trips emit: each link that a vehicle drove, at the rate for its speed on that link.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use tidewarp_traffic::aside_speeds_table;

use super::Case;
use super::areas::Areas;
use super::rates::{Curve, Rates};
use super::seeds::{SpeedGroup, TripGroup};
use super::travel::Source;
use crate::replay::Aside;
use crate::roads::Roads;

/// The grams of each pollutant, of simulated vehicles.
pub type Grams = BTreeMap<Source, Vec<f64>>;

struct Tally<'a> {
    /// By class.
    curves: &'a [&'a Curve],
    sources: &'a HashMap<u32, Source>,
    grams: Grams,
}

/// Under each seed, if a comparison kept their speeds, and otherwise under the run's own. There are none if no rates
/// were given, or if the run cannot be driven again here.
pub fn by_seed(case: &Case, roads: &Roads, areas: &Areas, rates: &Rates) -> Result<Vec<Grams>> {
    if rates.pollutants.is_empty() {
        return Ok(Vec::new());
    }
    let (curves, mut sources) = (rates.of(&roads.rules.classes)?, HashMap::new());
    if let Some(seeds) = case.seeds.as_ref().filter(|seeds| seeds.speeds.len() == seeds.trips.len()) {
        let of_seed = |groups: &Vec<SpeedGroup>| {
            let mut tally = Tally { curves: &curves, sources: &sources, grams: Grams::new() };
            groups.iter().for_each(|group| tally.add(Source::of(group.start, areas), group.sums));
            tally.grams
        };
        return Ok(seeds.speeds.iter().map(of_seed).collect());
    }
    case.read("trips", |row| {
        let start = TripGroup::of_trip(row, &areas.of_trips).0.start;
        sources.insert(row[2] as u32, Source::of(start, areas));
    })?;
    let aside = Aside {
        name: "speeds on links",
        setting: "output.aside_speeds=1",
        table: aside_speeds_table(),
        empty: &|| Tally { curves: &curves, sources: &sources, grams: Grams::new() },
        add: |tally, row| {
            let &[_, _, trip, distance_dm, travel_ms] = row else { unreachable!() };
            if let Some(&source) = tally.sources.get(&(trip as u32)) {
                tally.add(source, [distance_dm, travel_ms]);
            }
        },
    };
    Ok(Vec::from_iter(case.sum_aside(&aside)?.map(|tally| tally.grams)))
}

impl Tally<'_> {
    fn add(&mut self, source: Source, [distance_dm, travel_ms]: [u64; 2]) {
        let grams = self.grams.entry(source).or_default();
        self.curves[source.class].add(distance_dm as f64 / 10.0, travel_ms as f64 / 1000.0, grams);
    }
}
