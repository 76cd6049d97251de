//! The areas in which a project is judged, and the guard for the bottlenecks beyond them. `journal/regions.md` has the trials.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tidewarp_assign::{Equilibrium, FinishedRun};

use crate::branch::{Branch, last_runs};
use crate::by_seed::BySeed;
use crate::interval::{CONFIDENCE, Confidence, mean};
use crate::project::Project;
use crate::runner::{Overseer, SideRunner};

/// A region with more than this share of the links that are driven costs more than the whole network, once it is checked.
const MOST_SHARE: f64 = 0.75;
/// The strained links that the next region leaves out may add up to this share of the effect.
const SLIGHT_SHARE: f64 = 0.02;

/// A region, or the whole network, with a project's branches there by seed.
#[derive(Default)]
pub struct Area<'a> {
    /// `None` for the whole network, where all projects share one base.
    pub region: Option<Region<'a>>,
    pub project: Vec<Branch<'a>>,
}

pub struct Region<'a> {
    pub extent: Extent,
    /// Its trips under each seed, before any iteration.
    pub starts: BySeed<Equilibrium>,
    pub base: Vec<Branch<'a>>,
}

/// How a region is to be drawn.
#[derive(Clone)]
pub struct Extent {
    /// What its project's runs call that.
    project: String,
    pub reach_ms: u32,
    /// The ends of the links that the project strained in smaller regions.
    strained: BTreeSet<u32>,
}

impl Extent {
    /// A project's first, which only checks the one of this reach.
    pub fn first(name: &str, reach_minutes: u32) -> Self {
        Self { project: name.into(), reach_ms: reach_minutes * 30_000, strained: BTreeSet::new() }
    }

    /// One of twice the reach, which also takes in the links that matter among these.
    pub fn next(&self, beyond: &Beyond, effect_hours: f64) -> Self {
        let strained = self.strained.iter().copied().chain(beyond.worst(SLIGHT_SHARE * effect_hours.abs()));
        let reach_ms = self.reach_ms.saturating_mul(2).min(u32::MAX / 2);
        Self { project: self.project.clone(), reach_ms, strained: strained.collect() }
    }

    /// For its runs. `area` is its place among the project's.
    pub fn name(&self, area: usize) -> String {
        format!("{}-region-{}", self.project, area + 1)
    }

    /// Takes its trips out of all those of one seed.
    pub fn draw(
        &self,
        runner: &mut SideRunner,
        area: usize,
        project: &Project,
        whole: &Equilibrium,
    ) -> Result<Equilibrium> {
        whole.within(runner, &self.name(area), &project.changes, self.reach_ms, &self.strained)
    }
}

impl Region<'_> {
    /// Given its trips under the first seed.
    pub fn of(extent: Extent, first: Equilibrium) -> Self {
        let mut starts = BySeed::none();
        starts.put(0, first);
        Self { extent, starts, base: Vec::new() }
    }

    /// Gives a start to each of these seeds that has the first one's plans.
    pub fn share_its_cordon(&mut self, area: usize, wholes: &[Equilibrium]) {
        for (seed, whole) in wholes.iter().enumerate() {
            if !self.starts.has(seed)
                && let Some(same) =
                    whole.within_that_of(&self.extent.name(area), [&wholes[0], &self.starts[0]])
            {
                self.starts.put(seed, same);
            }
        }
    }

    /// Those that its trips drive in one loading.
    pub fn links(&self) -> u64 {
        self.starts.first().and_then(|start| start.cordon()?.total("links").ok()).unwrap_or(0)
    }

    pub fn is_most_of(&self, all_links: f64) -> bool {
        self.links() as f64 > MOST_SHARE * all_links
    }
}

impl<'a> Area<'a> {
    pub fn branches(&self) -> impl Iterator<Item = &Branch<'a>> {
        self.region.iter().flat_map(|region| &region.base).chain(&self.project)
    }

    pub fn cordons(&self) -> impl Iterator<Item = &FinishedRun> {
        self.region.iter().flat_map(|region| &*region.starts).filter_map(Equilibrium::cordon)
    }

    /// Lets go of its runs.
    pub fn discard(&self, overseer: &mut Overseer) -> Result<()> {
        overseer
            .discard(self.branches().flat_map(|it| last_runs(&it.equilibrium, false)).chain(self.cordons()))
    }
}

/// For links beyond a region, each with the intersection at its end: how many more hours its queue takes than in the study.
#[derive(Clone, Default)]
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
    ///
    /// Among thousands of queues that only swing, the seeds agree on dozens by chance. So one must also be larger than any on which
    /// they disagree, or else so sure that few such can be chance (Benjamini and Hochberg, 1995).
    pub fn of(seeds: &[[&Strains; 2]]) -> Self {
        let by_seed = |link: &[u32; 2]| {
            let hours = |strains: &Strains| strains.0.get(link).copied().unwrap_or(0.0);
            (link[1], Vec::from_iter(seeds.iter().map(|[base, project]| hours(base) - hours(project))))
        };
        let links = BTreeSet::from_iter(seeds.iter().flatten().flat_map(|strains| strains.0.keys()));
        let all = Vec::from_iter(
            links.into_iter().map(by_seed).filter(|it| it.1.iter().any(|&hours| hours != 0.0)),
        );
        let among = |count: usize| {
            let confidence =
                Confidence::new(1.0 - (1.0 - CONFIDENCE) * count as f64 / all.len() as f64, seeds.len());
            move |saved: &[f64]| count > 0 && confidence.interval(saved.iter().copied()).excludes_zero()
        };
        let (is_agreed, mut sure) = (among(all.len()), all.len());
        while let is_sure = among(sure)
            && let fewer = all.iter().filter(|it| is_sure(&it.1)).count()
            && fewer < sure
        {
            sure = fewer;
        }
        let (is_sure, mean_of) = (among(sure), |saved: &[f64]| mean(saved.iter().copied()));
        let swing =
            all.iter().filter(|it| !is_agreed(&it.1)).map(|it| mean_of(&it.1).abs()).fold(0.0, f64::max);
        let counts = |saved: &[f64]| is_sure(saved) || is_agreed(saved) && mean_of(saved).abs() > swing;
        let mut savings =
            Vec::from_iter(all.iter().filter(|it| counts(&it.1)).map(|it| (it.0, mean_of(&it.1))));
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

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    /// The ends of the links that count, among 2,000 that swing by up to an hour and one that swings by up to ten.
    fn counted(draw: u64, seeds: u64, real: &[(u32, f64, f64)]) -> Vec<u32> {
        let luck = |seed: u64, link: u32| {
            (mix(mix(draw << 8 | seed) ^ u64::from(link)) % 2001) as f64 / 1000.0 - 1.0
        };
        let links =
            (100..2100).map(|link| (link, 0.0, 1.0)).chain([(99, 0.0, 10.0)]).chain(real.iter().copied());
        let of_seed = |seed| {
            Strains(
                links
                    .clone()
                    .map(|(link, hours, swing)| ([link; 2], hours + swing * luck(seed, link)))
                    .collect(),
            )
        };
        let (bases, project) = (Vec::from_iter((0..seeds).map(of_seed)), Strains::default());
        Beyond::of(&Vec::from_iter(bases.iter().map(|base| [base, &project])))
            .0
            .iter()
            .map(|it| it.0)
            .collect()
    }

    #[test]
    fn under_a_tenth_of_chance_agreements_count_and_a_large_or_a_sure_change_always_does() {
        let by_chance: usize = (0..20).map(|draw| counted(draw, 5, &[]).len()).sum();
        assert!(by_chance < 200, "{by_chance}, where the seeds agree on about 2,000");
        for draw in 0..20 {
            assert!(counted(draw, 5, &[(1, 0.5, 0.01)]).contains(&1));
            assert!(counted(draw, 2, &[(2, 30.0, 1.0)]).contains(&2));
        }
    }
}
