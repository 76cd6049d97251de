//! The areas in which a project is judged. `journal/regions.md` has the trials.

use std::collections::BTreeSet;

use anyhow::Result;
use tidewarp_assign::{Equilibrium, FinishedRun};

use crate::beyond::Beyond;
use crate::branch::{Branch, last_runs};
use crate::by_seed::BySeed;
use crate::project::Project;
use crate::runner::{Overseer, SideRunner};

/// A region with more than this share of the links that are driven costs more than the whole network, once it is checked.
const MOST_SHARE: f64 = 0.75;
/// The strained places that a region leaves out may add up to this share of the effect.
pub const SLIGHT_SHARE: f64 = 0.02;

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
    /// The intersections at which the audits of earlier regions failed.
    strained: BTreeSet<u32>,
    /// Whether the region before had the same reach.
    is_second_try: bool,
}

/// The region that is being drawn for a project.
pub enum Opening<'a> {
    /// Its first, or one that its last will check.
    Alone(Extent),
    /// Its last has failed the audit, and so can check no other. This one will be checked by a new one.
    Checked(Extent),
    /// That new one, and the region that it will check.
    Check(Extent, Box<Region<'a>>),
}

impl Opening<'_> {
    /// With the place of its area, for a project that has had so many.
    pub fn extent(&self, areas: usize) -> (&Extent, usize) {
        match self {
            Self::Alone(extent) | Self::Check(extent, _) => (extent, areas),
            Self::Checked(extent) => (extent, areas + 1),
        }
    }
}

impl Extent {
    /// A project's first, which only checks the one of this reach.
    pub fn first(name: &str, reach_minutes: u32) -> Self {
        Self {
            project: name.into(),
            reach_ms: reach_minutes * 30_000,
            strained: BTreeSet::new(),
            is_second_try: false,
        }
    }

    /// It takes in the places that matter among those that the audit found. It has twice the reach, unless those alone may mend it.
    pub fn next<'a>(&self, beyond: &Beyond, effect_hours: f64, has_failed: bool) -> Opening<'a> {
        let worst = Vec::from_iter(beyond.worst(SLIGHT_SHARE * effect_hours.abs()));
        let is_second_try = has_failed && !self.is_second_try && worst.iter().any(|it| it.is_beyond);
        let next = Self {
            project: self.project.clone(),
            reach_ms: if is_second_try {
                self.reach_ms
            } else {
                self.reach_ms.saturating_mul(2).min(u32::MAX / 2)
            },
            strained: self.strained.iter().copied().chain(worst.iter().map(|it| it.at)).collect(),
            is_second_try,
        };
        if has_failed { Opening::Checked(next) } else { Opening::Alone(next) }
    }

    /// That of the region which checks it.
    pub fn halved(&self) -> Self {
        Self { reach_ms: self.reach_ms / 2, ..self.clone() }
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
    pub fn of(region: Region<'a>) -> Self {
        Self { region: Some(region), project: Vec::new() }
    }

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
