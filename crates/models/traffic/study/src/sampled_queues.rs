//! How far the queues of clones hang on the chance of who was sampled. `journal/what-a-sample-cannot-tell.md` has the trials.
//!
//! One more vehicle in a queue adds the time that is left until the queue ends, and one more sampled trip adds that for each
//! of its clones. So a queue is far less sure than its number of trips suggests.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use tidewarp::{Model, Time};
use tidewarp_assign::{Equilibrium, Loading};
use tidewarp_import::Imported;
use tidewarp_traffic::Link;

use crate::recount::{Bin, Count};
use crate::runner::SideRunner;

const BIN_MS: Time = 300_000;
/// Vehicles that come at random wait about so long for a link that is nine tenths full.
const QUEUED_MS: Time = 10_000;
/// What a signal's plan may add to that without a queue that outlasts its green.
const PLAN_MS: Time = 60_000;
const DEVIATIONS: f64 = 2.0;

/// For each link with a queue, the root of the summed squares of the hours that each of its vehicles adds.
#[derive(Clone, Default)]
pub struct Queues(BTreeMap<u32, f64>);

impl Queues {
    /// Those of a search's last loading.
    pub fn of(runner: &mut SideRunner, search: &Equilibrium) -> Result<Self> {
        let count = Count::of(search)?;
        let model = Loading::<Imported>::from_scenario(&count.loading)?;
        let roads = &model.network.roads;
        let unqueued_ms = |link: &Link| {
            let has_plan = roads.rulebook().is_some_and(|it| it.has_plan(link.id));
            let red_ms = link.signal.map_or(0, |it| 1000 * Time::from(it.cycle_s.saturating_sub(it.green_s)));
            Time::from(link.free_flow_ms) + QUEUED_MS + if has_plan { PLAN_MS } else { red_ms }
        };
        let links = roads.all_entering(0..roads.intersections());
        let limits = HashMap::<_, _>::from_iter(links.map(|(link, _)| (link.id, unqueued_ms(&link))));
        let mut queued = BTreeMap::<u32, BTreeMap<Time, f64>>::new();
        count.read(runner, "queues", BIN_MS, |Bin { link, end, volume, mean_travel_ms }| {
            if limits.get(&link).is_some_and(|&limit| mean_travel_ms > limit) {
                *queued.entry(link).or_default().entry(end).or_default() += volume;
            }
        })?;
        Ok(Self(queued.into_iter().map(|(link, volumes)| (link, squared_hours(&volumes).sqrt())).collect()))
    }

    /// The margin of the hours saved between two cases, if each sampled trip has so many clones. Queues that are alike cancel.
    pub fn margin(&self, other: &Self, clones: f64) -> f64 {
        let links = BTreeSet::from_iter(self.0.keys().chain(other.0.keys()));
        let change = |link| self.0.get(link).unwrap_or(&0.0) - other.0.get(link).unwrap_or(&0.0);
        DEVIATIONS * ((clones - 1.0) * links.into_iter().map(|link| change(link).powi(2)).sum::<f64>()).sqrt()
    }
}

/// `volumes` are those of the bins with a queue, by their ends.
fn squared_hours(volumes: &BTreeMap<Time, f64>) -> f64 {
    let (mut sum, mut clears, mut next_end) = (0.0, 0, Time::MAX);
    for (&end, volume) in volumes.iter().rev() {
        if next_end - end > BIN_MS {
            clears = end;
        }
        sum += volume * ((clears - end + BIN_MS / 2) as f64 / 3.6e6).powi(2);
        next_end = end;
    }
    sum
}
