//! Whether a region's branches go by stretches, on a core each, or by ordinary runs on several workers. Both give the same rows.
//!
//! Ordinary runs cost more, since each lays out the whole network. So they are only for a region that would otherwise be the last
//! to end, and only on cores that would stand idle. `journal/own-pace.md` has the figures.

use tidewarp::Share;

use crate::branch::Branch;
use crate::cases::{Cases, Stage, Trial};
use crate::regions::Region;

/// A run that goes on beside stretches has a worker for so many trips or intersections, within these bounds.
const LOAD_OF_A_WORKER: u64 = 100_000;
pub const WORKERS: [u64; 2] = [2, 20];
/// Such workers often wait for each other, so four need only three cores.
const WORKERS_AND_CORES: [u64; 2] = [4, 3];
/// What a stretch needs, with the graph and the delays that it may share with others. `journal/stretches.md` has the measurements.
const LEAST_BYTES: u64 = 64 << 20;
const BYTES_FOR_AN_INTERSECTION: u64 = 600;
const BYTES_FOR_A_TRIP: u64 = 1000;
const BYTES_FOR_A_TRIP_BEYOND: u64 = 30;

/// An iteration's ordinary runs spend on each intersection what it takes to drive so many links, and on themselves what it takes to
/// drive the second number. A region that drives fewer would end no sooner by them.
const LINKS_FOR_AN_INTERSECTION: u64 = 20;
const FEWEST_LINKS: u64 = 5_000_000;
/// A region of twice the reach drives about so many times the links.
const GROWTH: u64 = 3;

/// Those that a task keeps busy.
pub fn cores_of(share: Share) -> u64 {
    match share {
        Share::Workers(workers) => (u64::from(workers) * WORKERS_AND_CORES[1]).div_ceil(WORKERS_AND_CORES[0]),
        _ => 1,
    }
}

impl Cases<'_> {
    /// For ordinary runs of so many trips.
    pub fn on_workers(&self, trips: u64) -> Share {
        let workers = (trips.max(self.intersections.into()) / LOAD_OF_A_WORKER).clamp(WORKERS[0], WORKERS[1]);
        self.terms.first_reach_minutes().map_or(Share::Even, |_| Share::Workers(workers as u32))
    }

    /// For each of a branch's strides.
    pub fn share_of(&self, branch: &Branch) -> Share {
        let (trips, all_trips) = (branch.equilibrium.trips(), self.starts[0].trips());
        let bytes = LEAST_BYTES
            + BYTES_FOR_AN_INTERSECTION * u64::from(self.intersections)
            + BYTES_FOR_A_TRIP * trips
            + BYTES_FOR_A_TRIP_BEYOND * all_trips;
        if branch.goes_by_stretches() { Share::OneCore { bytes } } else { self.on_workers(trips) }
    }

    /// For one of a project's regions, where workers have so many cores.
    pub fn needs_workers(&self, project: usize, area: usize, cores: u64) -> bool {
        let own = &self.trials[project];
        let Some(region) = &own.areas[area].region else { return false };
        let line = own.line_left().unwrap_or(0);
        let of_trial = |trial: &Trial| 2 * trial.wanted.seeds as u64 * trial.line_left().unwrap_or(line);
        let others = self.trials.iter().filter(|&it| !std::ptr::eq(it, own));
        let wanted = 2 * own.wanted.seeds as u64 * cores_of(self.on_workers(region.starts[0].trips()));
        region.links() >= FEWEST_LINKS.max(LINKS_FOR_AN_INTERSECTION * u64::from(self.intersections))
            && line.saturating_mul(cores) > self.trials.iter().map(of_trial).sum()
            && wanted + others.map(|it| self.cores_for(it)).sum::<u64>() <= cores
    }

    /// Those that a project's lines keep busy in its present round.
    fn cores_for(&self, trial: &Trial) -> u64 {
        let first = trial.areas.last().and_then(|area| area.project.first());
        let each = first.map_or(1, |branch| cores_of(self.share_of(branch)));
        if matches!(trial.stage, Stage::Resting(_)) { 0 } else { 2 * trial.wanted.seeds as u64 * each }
    }
}

impl Trial<'_> {
    fn region(&self) -> Option<&Region<'_>> {
        self.areas.last()?.region.as_ref()
    }

    /// About how many links one of its lines of runs has yet to drive. `None` until it has a region.
    fn line_left(&self) -> Option<u64> {
        let (links, iterations) = (self.region()?.links(), self.wanted.iterations as u64);
        let done =
            self.areas.last()?.project.iter().map(|it| it.iterations().len() as u64).min().unwrap_or(0);
        let in_next_region = GROWTH * links * iterations;
        Some(match self.stage {
            Stage::Resting(_) => 0,
            Stage::Opening(_) => in_next_region,
            Stage::Iterating if self.areas.len() == 1 => links * (iterations - done) + in_next_region,
            Stage::Iterating => links * (iterations - done),
        })
    }
}
