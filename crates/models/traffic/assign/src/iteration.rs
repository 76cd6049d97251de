//! What an iteration of a study came to.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewarp_traffic::shows_gridlock;

use crate::schedule::TRUE_STORAGE;

/// A loading is cut short if more than this share of its trips are unfinished. It is locked up if, as well, more
/// than that share of its traversals were forced.
const MOST_UNFINISHED: f64 = 0.01;
const MOST_FORCED: f64 = 0.001;
/// The share of the hours that may go in queues that drivers might go round. Real networks end at a tenth of this.
const MOST_AVOIDABLE: f64 = 0.005;
/// The share that may meet a ban which holds for only some hours, since each loading moves a few across its edges.
const MOST_FORBIDDEN: f64 = 0.001;
/// Where a queue runs into a ban, the first of those who wait could always have beaten it, each at the cost of another.
const MOST_RACING: f64 = 0.05;
/// An equilibrium is on a knife's edge if tipping it one way and the other makes a difference of this share of its hours.
const EDGE_SHARE: f64 = 0.05;
/// With a range as wide as this share, the hours say so little that a study has not converged.
const UNDECIDED_SHARE: f64 = 0.25;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishedRun {
    /// What later scenarios call it.
    pub id: String,
    /// Of its rows.
    pub digest: String,
    pub totals: BTreeMap<String, u64>,
}

impl FinishedRun {
    pub(crate) fn had_choice(&self) -> bool {
        self.totals.contains_key("turns")
    }

    pub fn total(&self, name: &str) -> Result<u64> {
        self.totals.get(name).copied().with_context(|| format!("run {} has no total `{name}`", self.id))
    }
}

/// One loading, the replanning that judged it, and the admission that made the next plans.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Iteration {
    /// The run that has its routes as they were driven.
    pub plans: FinishedRun,
    /// That which has those that its trips set out on, if it is another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planned: Option<FinishedRun>,
    pub loading: FinishedRun,
    pub replanning: FinishedRun,
    /// Before there was choice at forks, the replanning made the next plans itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admission: Option<FinishedRun>,
    /// The loading again with vehicles that wait longer before they are forced on, if that was needed to tell the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patient: Option<FinishedRun>,
    /// The loading at the true storage, if that locked up and was therefore driven again with more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub locked: Option<FinishedRun>,
    /// The run that looked for the trips near jams before it, if one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub jams: Option<FinishedRun>,
    /// How many those are, if it drove no others. Its times are then estimates, and its gap leaves out what the others could save.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trips_near_jams: Option<u64>,
    /// Whether it had as many forced releases as gridlock does, but its hours do not depend on them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forced_harmlessly: bool,
    /// The time of all trips once it was [tipped both ways](crate::Equilibrium::tip_both_ways), if a study ended with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tipped_ms: Option<[u64; 2]>,
    pub trips: u64,
    pub unfinished: u64,
    pub traversals: u64,
    pub forced_releases: u64,
    /// The time that all trips really took, counted to the end of the run for the unfinished.
    pub travel_ms: u64,
    /// The time that the router takes them to have taken.
    pub expected_ms: u64,
    /// The time that the sample could have saved, over the time that it would then have taken.
    pub gap: f64,
    pub storage_percent: u32,
    pub step: u32,
    pub switched: u64,
}

impl Iteration {
    /// Whether it could be an equilibrium. In gridlock the gap can be small and the hours level, since no route is any better.
    pub(crate) fn is_sound(&self) -> bool {
        self.is_of_the_real_network() && !self.is_locked_up() && !self.breaks_bans()
    }

    /// Whether it drove all trips with the true storage, as a study's last must.
    pub fn is_of_the_real_network(&self) -> bool {
        self.drove_all() && !self.has_extra_storage()
    }

    pub fn drove_all(&self) -> bool {
        self.trips_near_jams.is_none()
    }

    /// Whether drivers had a choice at any.
    pub fn has_forks(&self) -> bool {
        self.loading.total("forks").is_ok_and(|forks| forks > 0)
    }

    /// The fewest and the most vehicle-hours, if they hang on a near tie.
    pub fn knife_edge(&self) -> Option<[f64; 2]> {
        let [shorter, longer] = self.tipped_ms?;
        let ends = [self.travel_ms.min(shorter).min(longer), self.travel_ms.max(shorter).max(longer)];
        (shorter.abs_diff(longer) as f64 > EDGE_SHARE * self.travel_ms as f64)
            .then(|| ends.map(|ms| ms as f64 / 3.6e6))
    }

    pub fn is_undecided(&self) -> bool {
        self.knife_edge().is_some_and(|[low, high]| high - low > UNDECIDED_SHARE * self.vehicle_hours())
    }

    pub fn breaks_bans(&self) -> bool {
        self.replanning.total("forbidden").is_ok_and(|trips| {
            trips as f64 > MOST_FORBIDDEN * self.trips as f64 + MOST_RACING * self.waiting_trips() as f64
        })
    }

    /// Those that meet a ban, have no other way, and wait for it to end.
    pub fn waiting_trips(&self) -> u64 {
        self.replanning.total("waiting").unwrap_or(0)
    }

    /// Those that meet a ban, have no other way, and cannot wait for it to end. Earlier editions did not tell.
    pub fn late_trips(&self) -> u64 {
        self.replanning.total("late").unwrap_or(0)
    }

    /// Further iterations would not move them.
    pub fn has_many_late(&self) -> bool {
        self.late_trips() as f64 > MOST_FORBIDDEN * self.trips as f64
    }

    /// The share of the hours that goes in queues for full exits, although a way round has room and may be no slower.
    /// Such a queue holds up all routes alike, so the gap cannot see it, and it can stand for good.
    pub fn avoidable_share(&self) -> f64 {
        let [avoidable_ms, own_ms] =
            ["avoidable_ms", "own_ms"].map(|name| self.replanning.total(name).unwrap_or(0));
        avoidable_ms as f64 / own_ms.max(1) as f64
    }

    pub fn has_avoidable_queues(&self) -> bool {
        self.avoidable_share() > MOST_AVOIDABLE
    }

    /// Whether its loading had choice at forks, as none did in earlier builds.
    pub fn had_choice(&self) -> bool {
        self.loading.had_choice()
    }

    /// How often drivers left their routes at forks.
    pub fn turns(&self) -> u64 {
        self.loading.total("turns").unwrap_or(0)
    }

    /// The run whose plans its loading read.
    pub fn first_plans(&self) -> &FinishedRun {
        self.planned.as_ref().unwrap_or(&self.plans)
    }

    /// The run that has the plans for the next loading.
    pub fn next_plans(&self) -> &FinishedRun {
        self.admission.as_ref().unwrap_or(&self.replanning)
    }

    /// What it no longer needs once the next is done.
    pub fn spent_after<'i>(&'i self, next: &'i Self) -> impl Iterator<Item = &'i FinishedRun> {
        let runs = [self.first_plans(), &self.plans, &self.loading, self.next_plans()];
        runs.into_iter().chain(&next.patient).filter(|&run| *run != next.plans)
    }

    pub fn is_cut_short(&self) -> bool {
        self.unfinished as f64 > MOST_UNFINISHED * self.trips as f64
    }

    /// With a late enough end, forced releases let every trip finish even in gridlock.
    pub fn is_locked_up(&self) -> bool {
        (shows_gridlock(self.forced_releases, self.trips - self.unfinished) && !self.is_forced_harmlessly)
            || (self.is_cut_short() && self.forced_releases as f64 > MOST_FORCED * self.traversals as f64)
    }

    pub fn has_extra_storage(&self) -> bool {
        self.storage_percent > TRUE_STORAGE
    }

    pub fn vehicle_hours(&self) -> f64 {
        self.travel_ms as f64 / 3.6e6
    }

    /// What drivers could still save, each by switching alone. The gap is a share of their tolls as well as of their time.
    pub fn excess_hours(&self) -> f64 {
        let toll_hours = self.replanning.total("tolls_ms").unwrap_or(0) as f64 / 3.6e6;
        (self.vehicle_hours() + toll_hours) * self.gap / (1.0 + self.gap)
    }

    /// The gap with the times really driven in place of the router's. Where the two differ much, travel
    /// times by link and bin describe the loading badly.
    pub fn driven_gap(&self) -> f64 {
        (1.0 + self.gap) * self.travel_ms.max(1) as f64 / self.expected_ms.max(1) as f64 - 1.0
    }
}
