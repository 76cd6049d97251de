//! The areas in which a project is judged, and the guard for the bottlenecks beyond them. `journal/regions.md` has the trials.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tidewarp_assign::Equilibrium;

use crate::branch::{Branch, last_runs};
use crate::interval::{CONFIDENCE, Confidence};
use crate::project::Project;
use crate::runner::{ChainRunner, SideRunner};

/// A region with more than this share of the links that are driven costs more than the whole network, once it is checked.
const MOST_SHARE: f64 = 0.75;
/// The strained links that the next region leaves out may add up to this share of the effect.
const SLIGHT_SHARE: f64 = 0.02;

/// A region, or the whole network, with a project's branches there by seed.
#[derive(Default)]
pub struct Area {
    /// `None` for the whole network, where all projects share one base.
    pub region: Option<Region>,
    pub project: Vec<Branch>,
}

pub struct Region {
    /// Begins the names of its runs.
    name: String,
    pub reach_ms: u32,
    /// The ends of the links that the project strained in smaller regions.
    strained: BTreeSet<u32>,
    /// Its trips under each seed, before any iteration.
    pub starts: Vec<Equilibrium>,
    pub base: Vec<Branch>,
}

impl Region {
    /// A project's first, which only checks the one of this reach.
    pub fn first(name: &str, reach_minutes: u32) -> Self {
        Self::new(format!("{name}-region"), reach_minutes * 30_000, BTreeSet::new())
    }

    /// One of twice the reach, which also takes in the links that matter among these.
    pub fn next(&self, beyond: &Beyond, effect_hours: f64) -> Self {
        let strained = self.strained.iter().copied().chain(beyond.worst(SLIGHT_SHARE * effect_hours.abs()));
        Self::new(self.name.clone(), self.reach_ms.saturating_mul(2).min(u32::MAX / 2), strained.collect())
    }

    fn new(name: String, reach_ms: u32, strained: BTreeSet<u32>) -> Self {
        Self { name, reach_ms, strained, starts: Vec::new(), base: Vec::new() }
    }

    /// Takes its trips out of all those of one seed. `area` is its place among the project's.
    pub fn draw(
        &self,
        runner: &mut SideRunner,
        area: usize,
        project: &Project,
        (wholes, seed): (&[Equilibrium], usize),
    ) -> Result<Equilibrium> {
        let (name, whole) = (format!("{}-{}", self.name, area + 1), &wholes[seed]);
        match self.starts.first().and_then(|first| whole.within_that_of(&name, [&wholes[0], first])) {
            Some(same) => Ok(same),
            None => whole.within(runner, &name, &project.changes, self.reach_ms, &self.strained),
        }
    }

    /// Those that its trips drive in one loading.
    pub fn links(&self) -> u64 {
        self.starts.first().and_then(|start| start.cordon()?.total("links").ok()).unwrap_or(0)
    }

    pub fn is_most_of(&self, all_links: f64) -> bool {
        self.links() as f64 > MOST_SHARE * all_links
    }

    /// Lets go of what its runs have read.
    pub fn discard_starts(&self, runner: &mut ChainRunner) -> Result<()> {
        runner.discard(self.starts.iter().filter_map(Equilibrium::cordon))
    }
}

impl Area {
    pub fn branches(&self) -> impl Iterator<Item = &Branch> {
        self.region.iter().flat_map(|region| &region.base).chain(&self.project)
    }

    /// Lets go of its runs.
    pub fn discard(&self, runner: &mut ChainRunner) -> Result<()> {
        runner.discard(self.branches().flat_map(|branch| last_runs(&branch.equilibrium, false)))?;
        self.region.iter().try_for_each(|region| region.discard_starts(runner))
    }
}

/// For links beyond a region, each with the intersection at its end: how many more hours its queue takes than in the study.
#[derive(Default)]
pub struct Strains(BTreeMap<[u32; 2], f64>);

impl Strains {
    /// From the rows of an [`tidewarp_assign::Examination`].
    pub fn of(rows: &[[u64; 4]], expansion: f64) -> Self {
        let hours = |&[link, to, more_ms, less_ms]: &[u64; 4]| {
            ([link as u32, to as u32], expansion * (more_ms as f64 - less_ms as f64) / 3.6e6)
        };
        Self(rows.iter().map(hours).collect())
    }
}

/// The queues beyond a region that a project changes by more than the seeds differ: the intersection at the end of each, and
/// the hours that would be saved there. The largest come last.
#[derive(Default)]
pub struct Beyond(Vec<(u32, f64)>);

impl Beyond {
    /// Given the base's and the project's under each seed.
    pub fn of(seeds: &[[&Strains; 2]]) -> Self {
        let confidence = Confidence::new(CONFIDENCE, seeds.len());
        let saving = |link: &[u32; 2]| {
            let hours = |strains: &Strains| strains.0.get(link).copied().unwrap_or(0.0);
            let saved = confidence.interval(seeds.iter().map(|[base, project]| hours(base) - hours(project)));
            saved.excludes_zero().then_some((link[1], saved.mean))
        };
        let links = BTreeSet::from_iter(seeds.iter().flatten().flat_map(|strains| strains.0.keys()));
        let mut savings = Vec::from_iter(links.into_iter().filter_map(saving));
        savings.sort_by(|one, other| one.1.abs().total_cmp(&other.1.abs()));
        Self(savings)
    }

    pub fn hours_saved(&self) -> f64 {
        self.0.iter().fold(0.0, |sum, it| sum + it.1)
    }

    /// All but the least, which come to no more than so many hours.
    fn worst(&self, slight_hours: f64) -> impl Iterator<Item = u32> {
        let running = self.0.iter().scan(0.0, |sum, &(end, hours)| {
            *sum += hours.abs();
            Some((end, *sum))
        });
        running.filter(move |&(_, sum)| sum > slight_hours).map(|(end, _)| end)
    }
}
