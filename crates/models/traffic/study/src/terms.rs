//! How projects are to be judged, and how much work that may take.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::demand::Demand;
use crate::margins::Lever;
use crate::study::{StudyRecord, expanded};

/// What a project has at first, unless the user fixes their number. Ten iterations can show half of a closure's cost.
const FIRST_SEEDS: usize = 5;
pub(crate) const FIRST_ITERATIONS: usize = 20;
const FIRST_REACH_MINUTES: u32 = 16;
/// A network whose trips drive no more links than this can afford to be judged whole.
const MOST_LINKS_JUDGED_WHOLE: u64 = 20_000_000;
/// Without a budget, a project's runs may drive so many links, which takes about 40 core-hours. Its seeds and iterations
/// may grow only by this factor between them, since a small network would never come to that.
const USUAL_BUDGET_LINKS: f64 = 70e9;
const USUAL_GROWTH: usize = 4;
/// An iteration reads the whole network however few its trips are, so it counts as this share of one that drives them all, at least.
const LEAST_ITERATION: f64 = 0.01;
/// What an audit takes for each case and seed, in iterations of all the trips. It drives them, and searches for only a sample.
pub(crate) const AUDIT_WORK: f64 = 0.4;

/// What the user asked for, and what the study had come to.
#[derive(Serialize, Deserialize)]
pub struct Terms {
    /// Each is `None` for as many as a project needs. The later half of the iterations are averaged.
    pub seeds: Option<u32>,
    pub iterations: Option<usize>,
    /// How many seeds come before its first.
    #[serde(default)]
    pub skipped_seeds: u32,
    /// How far a project's region reaches at first, or 0 for the whole network. `None` leaves that to the study's size.
    #[serde(default)]
    pub region_minutes: Option<u32>,
    /// The work that a project may take, in iterations of the whole network.
    #[serde(default)]
    pub budget: Option<f64>,
    pub keeps_iterations: bool,
    /// Whether each iteration that is averaged is driven again, for its links' volumes and times.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub counts_iterations: bool,
    /// Whether the study is of a sample, whose trips have been cloned for want of the whole table.
    #[serde(default)]
    pub has_clones: bool,
    /// Whether that sample is known to be an evenly thinned table.
    #[serde(default)]
    pub is_thinned: bool,
    /// If the import expanded a sampled list, how many trips it made of each.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<f64>,
    #[serde(default, skip_serializing_if = "Demand::is_fixed")]
    pub demand: Demand,
    pub study_folder: PathBuf,
    /// Whether that is the folder of a ranking of the study, whose runs are taken over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows_a_ranking: bool,
    pub study: StudyRecord,
}

/// What a project's verdict rests on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    /// The place of its area among those that it has had. A region reaches twice as far as the one before, which checks it.
    pub area: usize,
    pub seeds: usize,
    pub iterations: usize,
}

impl Effort {
    pub(crate) fn doubled(self, lever: Lever) -> Self {
        match lever {
            Lever::Reach => Self { area: self.area + 1, ..self },
            Lever::Seeds => Self { seeds: 2 * self.seeds, ..self },
            Lever::Iterations => Self { iterations: 2 * self.iterations, ..self },
        }
    }
}

impl Terms {
    /// If the trips are clones of some that chance may have chosen, how many each of those has become.
    pub(crate) fn clones_by_chance(&self) -> Option<f64> {
        if self.is_thinned { self.copies } else { self.clones() }
    }

    /// The same, however they were chosen.
    pub(crate) fn clones(&self) -> Option<f64> {
        let of_study = self.has_clones.then_some(self.study.expansion);
        of_study.into_iter().chain(self.copies).reduce(|one, other| one * other)
    }

    pub fn first_seeds(&self) -> usize {
        self.seeds.map_or(FIRST_SEEDS, |seeds| seeds as usize)
    }

    pub(crate) fn first_effort(&self) -> Effort {
        Effort { area: 0, seeds: self.first_seeds(), iterations: self.iterations.unwrap_or(FIRST_ITERATIONS) }
    }

    /// `None` if projects are judged on the whole network. They are where demand responds, since a region has only the study's trips.
    pub fn first_reach_minutes(&self) -> Option<u32> {
        self.reach_for_fixed_demand().filter(|_| self.demand.is_fixed())
    }

    fn reach_for_fixed_demand(&self) -> Option<u32> {
        let usual = (self.links() > MOST_LINKS_JUDGED_WHOLE).then_some(FIRST_REACH_MINUTES);
        self.region_minutes.or(usual).filter(|&it| it > 0)
    }

    /// Refuses demand that responds, if that takes a project out of its region and over the budget.
    pub fn check_demand(&self) -> Result<()> {
        if self.demand.is_fixed() || self.reach_for_fixed_demand().is_none() {
            return Ok(());
        }
        let effort = self.first_effort();
        let work = effort.seeds * (2 * effort.iterations + self.usual_iterations());
        ensure!(
            self.affords(effort, work as f64),
            "a region cannot allow for the trips that a project induces, so it must be judged on the whole network, and that \
             is over the budget; give --budget {work}, or fewer --seeds and --iterations, or leave demand fixed"
        );
        tidewarp::note(format_args!(
            "Demand responds, so projects are judged on the whole network and in no region"
        ));
        Ok(())
    }

    /// Whether a verdict could rest on so many iterations.
    pub(crate) fn is_stage(&self, iterations: usize) -> bool {
        let first = self.first_effort().iterations;
        iterations.is_multiple_of(first) && (iterations / first).is_power_of_two()
    }

    /// Those that all trips drive in one loading.
    pub(crate) fn links(&self) -> u64 {
        self.study.history.last().map_or(0, |last| expanded(last.traversals, self.study.expansion))
    }

    /// That of one iteration in which so many links are driven, in the budget's unit.
    pub(crate) fn work_of(&self, links: u64) -> f64 {
        (links as f64 / self.links().max(1) as f64).max(LEAST_ITERATION)
    }

    /// Whether a project may go on to an effort that brings its work to so much.
    pub(crate) fn affords(&self, effort: Effort, work: f64) -> bool {
        let first = self.first_effort();
        let keeps_fixed_numbers = (self.seeds.is_none() || effort.seeds == first.seeds)
            && (self.iterations.is_none() || effort.iterations == first.iterations);
        let is_usual = work * self.links() as f64 <= USUAL_BUDGET_LINKS
            && effort.seeds * effort.iterations <= USUAL_GROWTH * first.seeds * first.iterations;
        keeps_fixed_numbers && self.budget.map_or(is_usual, |budget| work <= budget)
    }
}
