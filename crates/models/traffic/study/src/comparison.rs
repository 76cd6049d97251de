//! `tidewarp compare`: what a project changes, against a study.
//!
//! A study that has met its goal still drifts, by more than many projects save. So the base is iterated further
//! too, side by side with the project, on the same draws and by the same steps. Only their difference is reported.

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Exit, Folder, note};
use tidewarp_assign::{CutOff, Equilibrium, Iteration};

use crate::appraisal::Appraisal;
use crate::changed_links::{ChangedLink, listing};
use crate::interval::{Interval, mean};
use crate::margins::{CONFIDENCE, Difference, Estimate, Margins, later_half};
use crate::names::roads_of;
use crate::pair::Pair;
use crate::project::Project;
use crate::runner::ChainRunner;
use crate::study::{HEMMED_IN, State, StudyRecord, expanded, percent, unfinished_warning};
use crate::{outputs, page};

/// The cases, which also name the results folders of their last loadings under the first seed.
pub const PROJECT: &str = "project";
pub const BASE: &str = "base";
/// Unless the user gives their number, iterations end after the first of these at which the effect has settled.
const STAGES: [usize; 2] = [20, 40];
const MOST_ITERATIONS: usize = 80;
/// A case is warned of if its gap is this many times the study's goal.
const TOLERATED_GAP: f64 = 2.0;

/// What the user asked for, and what the study had come to.
#[derive(Serialize, Deserialize)]
pub struct Comparison {
    pub project: Project,
    pub seeds: u32,
    /// Of each case and seed, or `None` for as many as the effect needs to settle. The later half are averaged.
    pub iterations: Option<usize>,
    pub keeps_iterations: bool,
    /// The length of the skims' periods, unless none are wanted.
    pub skim_period_ms: Option<tidewarp::Time>,
    pub study_folder: PathBuf,
    pub study: StudyRecord,
}

/// `comparison.json`.
#[derive(Serialize, Deserialize)]
pub struct ComparisonRecord {
    pub state: State,
    pub project: String,
    #[serde(default)]
    pub changes: Vec<ChangedLink>,
    pub study: String,
    pub effect: Effect,
    /// Positive if the project saves time.
    pub vehicle_hours_saved: Interval,
    pub confidence: f64,
    /// What makes up that interval.
    #[serde(default)]
    pub margins: Margins,
    pub base_vehicle_hours: f64,
    pub project_vehicle_hours: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub appraisal: Option<Appraisal>,
    pub iterations: usize,
    pub seeds: Vec<Seed>,
    /// Of the rows of all its runs, in order.
    pub digest: String,
    pub warnings: Vec<String>,
    pub wall_s: f64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Effect {
    Saves,
    Costs,
    /// The interval includes zero.
    None,
}

#[derive(Serialize, Deserialize)]
pub struct Seed {
    pub vehicle_hours_saved: f64,
    pub base: Case,
    pub project: Case,
}

/// The base or the project under one seed. If the trips are a sample, its hours and volumes are scaled up.
#[derive(Serialize, Deserialize)]
pub struct Case {
    /// The means over the later half of its iterations.
    pub vehicle_hours: f64,
    pub gap: f64,
    pub vehicle_hours_by_iteration: Vec<f64>,
    #[serde(skip)]
    pub iterations: Vec<Iteration>,
    /// The vehicles that left each link in the last loading, by the link's number.
    #[serde(skip)]
    pub volumes: Vec<u32>,
}

impl ComparisonRecord {
    pub const NAME: &str = "comparison.json";
}

impl Comparison {
    pub(crate) fn carry_out(&self, chain: Chain) -> Result<()> {
        note(format_args!("The project changes {}", listing(&self.project.changed_links)));
        let mut runner = ChainRunner::new(chain, self.keeps_iterations);
        for run in self.study.history.last().iter().flat_map(|last| [&last.plans, &last.loading]) {
            runner.chain.adopt(&Folder::at(&self.study_folder), &run.id)?;
        }
        let seeds = match self.try_seeds(&mut runner) {
            Err(error) if error.is::<CutOff>() || runner.chain.was_refused(&error) => {
                return runner.chain.abandon().and(Err(Exit::BadInput.mark()(error)));
            }
            seeds => seeds?,
        };
        let classes = roads_of(runner.chain.scenario())?.rules.classes;
        let appraisal = Appraisal::of(&seeds, &classes, self.study.expansion);
        let record = ComparisonRecord { appraisal, ..self.record(seeds, &runner) };
        let folder = Folder::clone(runner.chain.folder());
        let cases = (1..).zip(&record.seeds).flat_map(|(seed, Seed { base, project, .. })| {
            [(BASE, base), (PROJECT, project)].map(|(name, case)| (Some((name, seed)), &case.iterations[..]))
        });
        outputs::write_iterations(runner.chain.folder(), &Vec::from_iter(cases))?;
        outputs::write_link_volumes(runner.chain.folder(), runner.chain.models(), &record.seeds)?;
        runner.chain.folder().write_json(ComparisonRecord::NAME, &record)?;
        runner.chain.finish(
            |models| page::write_comparison(&folder, models),
            &closing_report(&record, &folder),
            &record.warnings,
        )
    }

    fn try_seeds(&self, runner: &mut ChainRunner) -> Result<Vec<Seed>> {
        let pairs = (0..self.seeds).map(|seed| Pair::start(runner, self, seed));
        let mut pairs = pairs.collect::<Result<Vec<_>>>()?;
        let iterations = self.iterations.map_or_else(|| iterations_to_settle(runner, &mut pairs), Ok)?;
        let finish = |pair: &mut Pair| pair.iterate(runner, iterations).and_then(|()| pair.conclude(runner));
        pairs.iter_mut().map(finish).collect()
    }

    pub(crate) fn most_iterations(&self) -> usize {
        self.iterations.unwrap_or(MOST_ITERATIONS)
    }

    /// Those after the study's.
    pub(crate) fn own_iterations<'a>(&self, branch: &'a Equilibrium) -> &'a [Iteration] {
        &branch.iterations[self.study.history.len()..]
    }

    fn record(&self, seeds: Vec<Seed>, runner: &ChainRunner) -> ComparisonRecord {
        let differences = |Seed { base, project, .. }: &Seed| {
            Difference::by_iteration(&base.iterations, &project.iterations, self.study.expansion)
        };
        let estimate = Estimate::of(&Vec::from_iter(seeds.iter().map(differences)));
        let margins =
            estimate.margins(self.study.expansion, self.study.vehicle_hours / self.study.trips.max(1) as f64);
        let (saved, iterations) = (margins.around(estimate.mean()), seeds[0].base.iterations.len());
        let of_demand = self.project.warnings(runner.chain.scenario());
        let warnings = [
            (self.study.expansion > 1.0).then(|| sample_warning(margins)),
            case_warning(BASE, self.study.goal, self.study.expansion, seeds.iter().map(|seed| &seed.base)),
            case_warning(
                PROJECT,
                self.study.goal,
                self.study.expansion,
                seeds.iter().map(|seed| &seed.project),
            ),
            estimate.is_moving().then(|| drift_warning(margins, iterations)),
        ];
        ComparisonRecord {
            state: State::Finished,
            project: self.project.name.clone(),
            changes: self.project.changed_links.clone(),
            study: self.study.digest.clone(),
            effect: match saved {
                Interval { low, .. } if low > 0.0 => Effect::Saves,
                Interval { high, .. } if high < 0.0 => Effect::Costs,
                _ => Effect::None,
            },
            vehicle_hours_saved: saved,
            confidence: CONFIDENCE,
            margins,
            base_vehicle_hours: mean(seeds.iter().map(|seed| seed.base.vehicle_hours)),
            project_vehicle_hours: mean(seeds.iter().map(|seed| seed.project.vehicle_hours)),
            appraisal: None,
            iterations,
            digest: runner.digest(),
            warnings: of_demand.into_iter().chain(warnings.into_iter().flatten()).collect(),
            wall_s: runner.chain.seconds(),
            seeds,
        }
    }
}

/// The worst thing that can be said of a case's averaged iterations.
fn case_warning<'a>(
    name: &str,
    goal: f64,
    expansion: f64,
    cases: impl ExactSizeIterator<Item = &'a Case> + Clone,
) -> Option<String> {
    let averaged = || cases.clone().flat_map(|case| later_half(&case.iterations));
    let gap = mean(cases.clone().map(|case| case.gap));
    let unfinished = averaged().map(|iteration| expanded(iteration.unfinished, expansion)).max().unwrap_or(0);
    let warning = if let Some(locked_up) = averaged().find(|iteration| iteration.is_locked_up()) {
        unfinished_warning(locked_up, expansion)?
    } else if unfinished > 0 {
        format!(
            "{unfinished} trips had not arrived a day after the scenario's end. They are counted only until then, \
             so the true time is longer. Look for a link that lets hardly anyone through."
        )
    } else if averaged().any(Iteration::has_extra_storage) {
        "The network locked up, and had extra storage in iterations that were averaged. Give more --iterations.".into()
    } else if averaged().any(Iteration::has_needless_queues) {
        "In iterations that were averaged, drivers queued for a link that they could go round, and held up everyone \
         behind them. Give more --iterations."
            .into()
    } else if averaged().any(Iteration::is_hemmed_in) {
        HEMMED_IN.into()
    } else if gap > TOLERATED_GAP * goal {
        format!("The gap is still {}, so routes have not settled. Give more --iterations.", percent(gap))
    } else {
        return None;
    };
    Some(format!("In the {name} case: {warning}"))
}

fn iterations_to_settle(runner: &mut ChainRunner, pairs: &mut [Pair]) -> Result<usize> {
    for iterations in STAGES {
        pairs.iter_mut().try_for_each(|pair| pair.iterate(runner, iterations))?;
        let estimate = Estimate::of(&Vec::from_iter(pairs.iter().map(Pair::differences)));
        if estimate.has_settled() && !pairs.iter().any(Pair::is_being_eased) {
            return Ok(iterations);
        }
        note(format_args!(
            "The effect has not settled after {iterations} iterations, so as many again follow"
        ));
    }
    Ok(MOST_ITERATIONS)
}

fn sample_warning(margins: Margins) -> String {
    format!(
        "A sample can misjudge a project. With every trip simulated, the effect could be anywhere in the interval, \
         which reaches {:.1} vehicle-hours either way; {:.1} of that is for the sample. In trials, samples of 10% were \
         typically out by a tenth and samples of 2% by a third, and some by far more. \
         Check a close decision with more of the trips.",
        margins.sum(),
        margins.sample
    )
}

fn drift_warning(Margins { drift, .. }: Margins, iterations: usize) -> String {
    format!(
        "The effect was still moving after {iterations} iterations, so the interval has been widened by {drift:.1} \
         vehicle-hours either way. --iterations {} may narrow it.",
        (2 * iterations).min(999)
    )
}

fn in_words(hours_saved: f64) -> String {
    format!("{} {:.1}", if hours_saved < 0.0 { "costs" } else { "saves" }, hours_saved.abs())
}

fn closing_report(record: &ComparisonRecord, folder: &Folder) -> String {
    let ComparisonRecord {
        project,
        base_vehicle_hours,
        project_vehicle_hours,
        iterations,
        digest,
        wall_s,
        ..
    } = record;
    let Interval { mean, low, high } = record.vehicle_hours_saved;
    let Margins { seeds: noise, drift, sample } = record.margins;
    let (verdict, range) = match record.effect {
        Effect::Saves => {
            (format!("{} vehicle-hours", in_words(mean)), format!("saves {low:.1} to {high:.1}"))
        }
        Effect::Costs => {
            (format!("{} vehicle-hours", in_words(mean)), format!("costs {:.1} to {:.1}", -high, -low))
        }
        Effect::None => (
            if mean.abs() > noise {
                "has an effect that is too uncertain to call"
            } else {
                "has no effect that can be told from the noise"
            }
            .into(),
            format!("lies between a cost of {:.1} and a saving of {high:.1}", low.abs()),
        ),
    };
    let sample = if sample > 0.0 { format!(", {sample:.1} for the sample") } else { String::new() };
    let appraisal = record.appraisal.as_ref().map(Appraisal::lines).unwrap_or_default();
    let seeds = Vec::from_iter(record.seeds.iter().map(|seed| in_words(seed.vehicle_hours_saved)));
    format!(
        "The project `{project}` {verdict}\n  \
         effect   {range} vehicle-hours, with {:.0}% confidence\n  \
         margin   {noise:.1} for noise, {drift:.1} for drift{sample}\n  \
         seeds    {}\n  \
         changes  {}\n  \
         totals   {base_vehicle_hours:.1} vehicle-hours in the base, {project_vehicle_hours:.1} with the project{appraisal}\n  \
         work     {iterations} iterations of each case and seed, in {wall_s:.1} s\n  \
         digest   {digest}\n  \
         results  {}",
        100.0 * CONFIDENCE,
        seeds.join(", "),
        listing(&record.changes),
        folder.path().display()
    )
}

#[cfg(test)]
mod tests {
    use tidewarp_assign::FinishedRun;

    use super::*;

    /// Every trip finishes, as it does even in gridlock when the end is late enough.
    fn iteration(forced_releases: u64) -> Iteration {
        let run = || FinishedRun { id: String::new(), digest: String::new(), totals: Default::default() };
        Iteration {
            plans: run(),
            loading: run(),
            replanning: run(),
            trips: 1000,
            unfinished: 0,
            traversals: 5000,
            forced_releases,
            travel_ms: 0,
            expected_ms: 0,
            gap: 0.0,
            storage_percent: 100,
            step: 0,
            switched: 0,
        }
    }

    #[test]
    fn gridlock_in_any_averaged_iteration_of_any_seed_is_warned_of() {
        for (seed, number) in (0..2).flat_map(|seed| (0..6).map(move |number| (seed, number))) {
            let mut cases = [(); 2].map(|()| Case {
                vehicle_hours: 0.0,
                gap: 0.0,
                vehicle_hours_by_iteration: Vec::new(),
                iterations: vec![iteration(0); 6],
                volumes: Vec::new(),
            });
            cases[seed].iterations[number] = iteration(500);
            let warning = case_warning(BASE, 0.01, 1.0, cases.iter());
            let is_averaged = number >= 3;
            assert_eq!(warning.is_some_and(|it| it.contains("gridlock")), is_averaged, "{seed} {number}");
        }
    }
}
