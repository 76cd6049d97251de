//! The loop of a study: load, replan, and again.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewarp_model::{Scenario, Time, format_clock};
use tidewarp_traffic::shows_gridlock;

use crate::changes::Changes;
use crate::roads::seed_draws_only_departures;
use crate::router::BIN_MS;
use crate::schedule::{self, Damping, TRUE_STORAGE};
use crate::switching::Rule;

/// The gap is measured on between this many trips and twice as many, or on all if there are fewer.
const SAMPLED_TRIPS: u64 = 20_000;

/// A loading is cut short if more than this share of its trips are unfinished. It is locked up if, as well, more
/// than that share of its traversals were forced.
const MOST_UNFINISHED: f64 = 0.01;
const MOST_FORCED: f64 = 0.001;
/// The share of a loading's time that may be spent in queues for full links that drivers could go round; or this many
/// times the gap, if that is more. On published networks it falls with the gap, and is under one and a half times that.
const MOST_HELD: f64 = 0.02;
const MOST_HELD_GAPS: f64 = 3.0;

/// Carries out the runs of a study.
pub trait Runner {
    /// Runs a scenario to its end. `name` is the same each time the study is gone through, and `inputs` are
    /// the runs that the scenario reads.
    fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&FinishedRun]) -> Result<FinishedRun>;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishedRun {
    /// What later scenarios call it.
    pub id: String,
    /// Of its rows.
    pub digest: String,
    pub totals: BTreeMap<String, u64>,
}

impl FinishedRun {
    fn total(&self, name: &str) -> Result<u64> {
        self.totals.get(name).copied().with_context(|| format!("run {} has no total `{name}`", self.id))
    }
}

/// One loading, and the replanning that judged it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Iteration {
    pub plans: FinishedRun,
    pub loading: FinishedRun,
    pub replanning: FinishedRun,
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
    /// In gridlock the gap can be small, since no route is any better, so a small gap is not enough. Nor is it behind a
    /// link that holds up drivers who could go round it, or before ways that are all full.
    pub fn has_converged(&self, goal: f64) -> bool {
        self.gap < goal
            && !self.has_extra_storage()
            && !self.is_locked_up()
            && !self.has_needless_queues()
            && !self.is_hemmed_in()
    }

    pub fn has_needless_queues(&self) -> bool {
        self.diverted() > 0 || self.has_stalled()
    }

    /// A queue that blocks a fork holds up both its ways alike. What each driver could save there is then too small a share
    /// of the trip for the gap to show, or for the usual rule to move anyone.
    pub(crate) fn has_stalled(&self) -> bool {
        self.hides_from_the_gap(self.held())
    }

    /// The length of a queue before ways that are all full depends on the order of its drivers, which the gap cannot see.
    pub fn is_hemmed_in(&self) -> bool {
        self.hides_from_the_gap(self.share_of_sample("hemmed_in_ms"))
    }

    fn hides_from_the_gap(&self, share: f64) -> bool {
        share > MOST_HELD.max(MOST_HELD_GAPS * self.gap)
    }

    /// The share of the sample's time in queues that drivers could go round.
    pub(crate) fn held(&self) -> f64 {
        self.share_of_sample("held_ms")
    }

    fn share_of_sample(&self, total: &str) -> f64 {
        let [part_ms, own_ms] = [total, "own_ms"].map(|name| self.replanning.total(name).unwrap_or(0));
        part_ms as f64 / own_ms.max(1) as f64
    }

    /// The trips that queued for an incident, although there was a faster way round.
    pub fn diverted(&self) -> u64 {
        self.replanning.total("diverted").unwrap_or(0)
    }

    pub fn is_cut_short(&self) -> bool {
        self.unfinished as f64 > MOST_UNFINISHED * self.trips as f64
    }

    /// With a late enough end, forced releases let every trip finish even in gridlock.
    pub fn is_locked_up(&self) -> bool {
        shows_gridlock(self.forced_releases, self.trips - self.unfinished)
            || (self.is_cut_short() && self.forced_releases as f64 > MOST_FORCED * self.traversals as f64)
    }

    pub fn has_extra_storage(&self) -> bool {
        self.storage_percent > TRUE_STORAGE
    }

    pub fn vehicle_hours(&self) -> f64 {
        self.travel_ms as f64 / 3.6e6
    }

    /// What drivers could still save, each by switching alone.
    pub fn excess_hours(&self) -> f64 {
        self.vehicle_hours() * self.gap / (1.0 + self.gap)
    }

    /// The gap with the times really driven in place of the router's. Where the two differ much, travel
    /// times by link and bin describe the loading badly.
    pub fn driven_gap(&self) -> f64 {
        (1.0 + self.gap) * self.travel_ms.max(1) as f64 / self.expected_ms.max(1) as f64 - 1.0
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the project leaves {0} trips with no way to their destinations")]
pub struct CutOff(pub u64);

/// A search for equilibrium, as far as it has come. What it does next follows from that alone.
#[derive(Clone)]
pub struct Equilibrium {
    scenario: Scenario,
    rule: Rule,
    /// Begins the names of its runs.
    prefix: String,
    /// Sets its draws apart from those of other branches.
    seed: u32,
    /// A branch carries on the iterations of its study.
    pub iterations: Vec<Iteration>,
    /// What the next loading will drive.
    plans: FinishedRun,
    trips: u64,
    /// When iterations end, if that is after the scenario does. No trip departs in between.
    later_end: Option<Time>,
}

impl Equilibrium {
    /// Starts from the routes that the scenario's network gives.
    pub fn start(runner: &mut dyn Runner, scenario: &Scenario, rule: Rule) -> Result<Self> {
        let plans = runner.run("first-plans", first_plans(scenario), &[])?;
        let (scenario, trips) = (scenario.clone(), plans.total("trips")?);
        Ok(Self {
            scenario,
            rule,
            prefix: String::new(),
            seed: 0,
            iterations: Vec::new(),
            plans,
            trips,
            later_end: None,
        })
    }

    /// Starts from a study's last iteration, with draws of its own: other rolls for switching and, where the
    /// network allows, other departure times. Seed 0 keeps the study's times.
    pub fn reseed(
        runner: &mut dyn Runner,
        scenario: &Scenario,
        rule: Rule,
        study: &[Iteration],
        seed: u32,
    ) -> Result<Self> {
        let last = study.last().context("the study has no iteration")?;
        let own_seed = scenario.root()?.get("seed").integer(0..=u64::MAX)?.wrapping_add(seed.into());
        let scenario =
            with(scenario, seed_draws_only_departures(scenario).then(|| format!("seed={own_seed}")));
        let redrawn = with(&scenario, [format!("first_plans.routes='{}'", last.plans.id)]);
        let prefix = format!("seed-{}-", seed + 1);
        let plans = runner.run(&format!("{prefix}first-plans"), redrawn, &[&last.plans])?;
        Ok(Self {
            scenario,
            rule,
            prefix,
            seed,
            iterations: study.into(),
            trips: plans.total("trips")?,
            plans,
            later_end: None,
        })
    }

    /// Gives the trips of every further iteration this much longer to arrive.
    pub fn with_overtime(self, overtime_ms: Time) -> Result<Self> {
        let end = self.scenario.root()?.get("end").clock()?;
        Ok(Self { later_end: Some(end + overtime_ms), ..self })
    }

    /// One of its scenarios, made to last as long as its iterations do.
    pub fn in_overtime(&self, scenario: Scenario) -> Scenario {
        with(&scenario, self.later_end.map(|end| format!("end='{}'", format_clock(end))))
    }

    /// Goes on from here on changed roads, with the same draws. Before the first loading, only the trips whose
    /// routes the changes close are moved.
    pub fn branch(&self, runner: &mut dyn Runner, name: &str, changes: &Changes) -> Result<Self> {
        let project = format!("project={}", serde_json::to_string(&serde_json::to_string(changes)?)?);
        let (scenario, prefix) = (with(&self.scenario, [project]), format!("{}{name}-", self.prefix));
        let mut branch = Self { scenario, prefix, ..self.clone() };
        let last = self.iterations.last().context("there is no iteration to branch from")?;
        branch.plans = branch.replan(runner, &self.diversions_name(name), &last.loading, 0, false)?;
        match branch.plans.total("cut_off")? {
            0 => Ok(branch),
            trips => Err(CutOff(trips).into()),
        }
    }

    /// The name of the run with which a branch begins.
    pub fn diversions_name(&self, branch: &str) -> String {
        format!("{}{branch}-diversions", self.prefix)
    }

    /// The run that holds what the next loading will drive.
    pub fn plans(&self) -> &FinishedRun {
        &self.plans
    }

    /// What suits the next iteration. `left` is how many may follow it, and the last has the true storage.
    pub fn damping(&self, left: usize) -> Damping {
        let storage_percent =
            if left == 0 { TRUE_STORAGE } else { schedule::storage_percent(&self.iterations) };
        let settling =
            schedule::settling_step(self.rule, &self.iterations).filter(|_| is_sample(&self.scenario));
        let step = settling.unwrap_or_else(|| schedule::step(self.rule, &self.iterations));
        Damping { step, storage_percent, settles: settling.is_some() }
    }

    /// The same, for both of two searches that are to move alike.
    pub fn damping_beside(&self, other: &Self, left: usize) -> Damping {
        Damping {
            step: schedule::joint_step(self.rule, [&self.iterations, &other.iterations]),
            storage_percent: self.damping(left).storage_percent.max(other.damping(left).storage_percent),
            settles: false,
        }
    }

    /// The names of the next iteration's runs.
    pub fn next_names(&self) -> [String; 2] {
        ["loading", "replanning"].map(|run| format!("{}{:03}-{run}", self.prefix, self.iterations.len() + 1))
    }

    pub fn iterate(&mut self, runner: &mut dyn Runner, damping: Damping) -> Result<&Iteration> {
        let Damping { step, storage_percent, settles } = damping;
        let [loading, replanning] = self.next_names();
        let scenario = self.judged_loading(&self.plans, storage_percent);
        let loading = runner.run(&loading, scenario, &[&self.plans])?;
        let replanning = self.replan(runner, &replanning, &loading, step, settles)?;
        let (own_ms, best_ms) = (replanning.total("own_ms")?, replanning.total("best_ms")?);
        self.iterations.push(Iteration {
            trips: self.trips,
            unfinished: self.trips - loading.total("trips_finished")?,
            traversals: loading.total("traversals")?,
            forced_releases: loading.total("forced_releases")?,
            travel_ms: loading.total("travel_ms")?,
            expected_ms: replanning.total("expected_ms")?,
            gap: (own_ms - best_ms) as f64 / best_ms.max(1) as f64,
            storage_percent,
            step,
            switched: replanning.total("switched")?,
            plans: std::mem::replace(&mut self.plans, replanning.clone()),
            loading,
            replanning,
        });
        Ok(&self.iterations[self.iterations.len() - 1])
    }

    /// The scenario that drives an iteration's loading again, with the tables that the user asked for.
    pub fn full_loading(&self, iteration: &Iteration) -> Scenario {
        loading(&self.scenario, &iteration.plans, iteration.storage_percent)
    }

    /// The scenario of an iteration's own loading, with just the tables that its replanning reads.
    pub fn judged_loading(&self, plans: &FinishedRun, storage_percent: u32) -> Scenario {
        self.in_overtime(judged_loading(&self.scenario, plans, storage_percent))
    }

    fn replan(
        &self,
        runner: &mut dyn Runner,
        name: &str,
        loading: &FinishedRun,
        step: u32,
        settles: bool,
    ) -> Result<FinishedRun> {
        let keys = [
            format!("plans='{}'", self.plans.id),
            format!("loading='{}'", loading.id),
            format!("rule='{}'", self.rule.name()),
            format!("step={step}"),
            format!("draw={}", u64::from(self.seed) << 32 | self.iterations.len() as u64),
            format!("sample_one_in={}", (self.trips / SAMPLED_TRIPS).max(1)),
        ];
        let frees_the_held = step > 0 && schedule::frees_the_held(&self.iterations);
        let keys = keys.into_iter().chain(frees_the_held.then(|| "frees_the_held=true".into()));
        let keys = keys.chain(settles.then(|| "settles=true".into()));
        runner.run(
            name,
            self.in_overtime(with(&self.scenario, keys.map(|key| format!("replanning.{key}")))),
            &[&self.plans, loading],
        )
    }
}

/// The scenario of a study's first run.
pub fn first_plans(scenario: &Scenario) -> Scenario {
    with(scenario, ["first_plans={}".into()])
}

/// That of a loading in one of its iterations.
pub fn judged_loading(scenario: &Scenario, plans: &FinishedRun, storage_percent: u32) -> Scenario {
    let only_delays =
        ["output.tables=[]".into(), "output.delays=true".into(), format!("output.bin={BIN_MS}ms")];
    with(&loading(scenario, plans, storage_percent), only_delays)
}

fn loading(scenario: &Scenario, plans: &FinishedRun, storage_percent: u32) -> Scenario {
    with(scenario, [format!("loading={{plans='{}',storage_percent={storage_percent}}}", plans.id)])
}

fn is_sample(scenario: &Scenario) -> bool {
    let share = scenario.root().and_then(|root| root.get("network").get("sample").or(1.0).number(0.0..=1.0));
    share.is_ok_and(|share| share < 1.0)
}

fn with(scenario: &Scenario, overrides: impl IntoIterator<Item = String>) -> Scenario {
    let mut scenario = scenario.clone();
    scenario.overrides.extend(overrides);
    scenario
}
