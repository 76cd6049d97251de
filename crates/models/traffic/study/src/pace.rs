//! Whether a region's branches go by stretches, on a core each, or by ordinary runs on several workers. Both give the same rows.
//!
//! Ordinary runs cost more, since each lays out the whole network. So they are only for a region that would otherwise be the last
//! to end, while cores stood idle. `journal/own-pace.md` has the figures.

use crate::cases::{Cases, Stage, Trial};
use crate::regions::Region;

/// An iteration's ordinary runs spend on each intersection what it takes to drive so many links, and on themselves what it takes to
/// drive the second number. A region that drives fewer would end no sooner by them.
const LINKS_FOR_AN_INTERSECTION: u64 = 20;
const FEWEST_LINKS: u64 = 5_000_000;
/// A region of twice the reach drives about so many times the links.
const GROWTH: u64 = 3;

impl Cases<'_> {
    /// For one of a project's regions, where workers have so many cores.
    pub fn needs_workers(&self, project: usize, area: usize, cores: u64) -> bool {
        let own = &self.trials[project];
        let links = own.areas[area].region.as_ref().map_or(0, Region::links);
        let line = own.line_left().unwrap_or(0);
        let of_trial = |trial: &Trial| 2 * trial.wanted.seeds as u64 * trial.line_left().unwrap_or(line);
        links >= FEWEST_LINKS.max(LINKS_FOR_AN_INTERSECTION * u64::from(self.intersections))
            && line.saturating_mul(cores) > self.trials.iter().map(of_trial).sum()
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
