//! `tidewarp compare`: what a project changes, against a study.
//!
//! A study that has met its goal still drifts, by more than many projects save. So the base is iterated further
//! too, side by side with the project, on the same draws and by the same steps. Only their difference is reported.

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Exit, Folder, note};
use tidewarp_assign::{CutOff, Iteration};
use tidewarp_import::Provenance;

use crate::appraisal::Appraisal;
use crate::changed_links::{ChangedLink, listing};
use crate::interval::{Interval, mean};
use crate::margins::{CONFIDENCE, Difference, Estimate, Margins, later_half};
use crate::names::roads_of;
use crate::pair::Pair;
use crate::project::Project;
use crate::runner::ChainRunner;
use crate::standing::{Cause, Doubt, doubt_of};
use crate::study::{State, StudyRecord, left_out};
use crate::verdict_words::{CLONES, closing_report, drift_warning, edge_warning, sample_warning};
use crate::{earlier_comparison, outputs, page};

/// The cases, which also name the results folders of their last loadings under the first seed.
pub const PROJECT: &str = "project";
pub const BASE: &str = "base";
/// Unless the user gives their number, iterations end after the first of these at which both cases and the effect have settled.
const STAGES: [usize; 3] = [10, 20, 40];
const MOST_ITERATIONS: usize = 80;
/// An effect is on a knife's edge if the margin for that is over this share of it, and over the noise.
const EDGE_SHARE: f64 = 0.1;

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
    /// Whether the study is of a sample, whose trips have been cloned for want of the whole table.
    #[serde(default)]
    pub has_clones: bool,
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
    /// Why the effect is [`Effect::Unknown`].
    #[serde(default)]
    pub doubts: Vec<Doubt>,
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
    /// There is no verdict, and the figures are not to be relied on.
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub struct Seed {
    pub vehicle_hours_saved: f64,
    /// How much more is saved if drivers at forks think the queues there a little longer, than if they think them shorter.
    #[serde(default)]
    pub tipping: f64,
    pub base: Case,
    pub project: Case,
}

impl Seed {
    /// [`Margins::edge`].
    pub fn edge(seeds: &[Self]) -> f64 {
        mean(seeds.iter().map(|seed| seed.tipping)).abs()
    }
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
    pub(crate) fn carry_out(&self, mut chain: Chain) -> Result<()> {
        if earlier_comparison::is_one(&chain)? {
            match earlier_comparison::finished_record(&chain) {
                Some(record) => {
                    return earlier_comparison::mend(&mut chain).and_then(|()| finish(chain, &record));
                }
                None => earlier_comparison::begin_again(&mut chain),
            }
        }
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
        runner.chain.save_runs()?;
        let classes = roads_of(runner.chain.scenario())?.rules.classes;
        let appraisal = Appraisal::of(&seeds, &classes, expansion(&runner)?);
        let record = ComparisonRecord { appraisal, ..self.record(seeds, &runner)? };
        let cases = (1..).zip(&record.seeds).flat_map(|(seed, Seed { base, project, .. })| {
            [(BASE, base), (PROJECT, project)].map(|(name, case)| (Some((name, seed)), &case.iterations[..]))
        });
        outputs::write_iterations(runner.chain.folder(), &Vec::from_iter(cases))?;
        outputs::write_link_volumes(runner.chain.folder(), runner.chain.models(), &record.seeds)?;
        runner.chain.folder().write_json(ComparisonRecord::NAME, &record)?;
        finish(runner.chain, &record)
    }

    fn try_seeds(&self, runner: &mut ChainRunner) -> Result<Vec<Seed>> {
        let pairs = (0..self.seeds).map(|seed| Pair::start(runner, self, seed));
        let mut pairs = pairs.collect::<Result<Vec<_>>>()?;
        let iterations = self.iterations.map_or_else(|| self.iterations_to_settle(runner, &mut pairs), Ok)?;
        Pair::iterate_all(runner, &mut pairs, iterations)?;
        pairs.iter().map(|pair| pair.conclude(runner)).collect()
    }

    pub(crate) fn most_iterations(&self) -> usize {
        self.iterations.unwrap_or(MOST_ITERATIONS)
    }

    fn iterations_to_settle(&self, runner: &mut ChainRunner, pairs: &mut [Pair]) -> Result<usize> {
        for iterations in STAGES {
            Pair::iterate_all(runner, pairs, iterations)?;
            let (estimate, doubts) =
                self.weigh(&Vec::from_iter(pairs.iter().map(Pair::iterations)), expansion(runner)?);
            let unsettled = match doubts.first().and_then(|doubt| doubt.case.as_deref()) {
                None if estimate.has_settled() => return Ok(iterations),
                case => case.unwrap_or("effect"),
            };
            note(format_args!(
                "The {unsettled} has not settled after {iterations} iterations, so as many again follow"
            ));
        }
        Ok(MOST_ITERATIONS)
    }

    /// From the iterations of the base and of the project under each seed.
    fn weigh(&self, seeds: &[[&[Iteration]; 2]], expansion: f64) -> (Estimate, Vec<Doubt>) {
        let differences =
            seeds.iter().map(|[base, project]| Difference::by_iteration(base, project, expansion));
        let doubt = |(case, name)| {
            let averaged = Vec::from_iter(seeds.iter().map(|seed| later_half::<Iteration>(seed[case])));
            doubt_of(name, self.study.goal, expansion, &averaged)
        };
        (
            Estimate::of(&Vec::from_iter(differences)),
            [BASE, PROJECT].into_iter().enumerate().filter_map(doubt).collect(),
        )
    }

    fn record(&self, seeds: Vec<Seed>, runner: &ChainRunner) -> Result<ComparisonRecord> {
        let (scenario, expansion) = (runner.chain.scenario(), expansion(runner)?);
        let cases =
            Vec::from_iter(seeds.iter().map(|seed| [&seed.base.iterations[..], &seed.project.iterations]));
        let (estimate, mut doubts) = self.weigh(&cases, expansion);
        let margins = Margins {
            edge: Seed::edge(&seeds),
            ..estimate.margins(expansion, self.study.vehicle_hours / self.study.trips.max(1) as f64)
        };
        let (saved, iterations) = (margins.around(estimate.mean()), seeds[0].base.iterations.len());
        doubts.extend((expansion > 1.0).then(|| Doubt {
            cause: Cause::SampleOnly,
            case: None,
            text: sample_warning(margins),
        }));
        let remarks = [
            estimate.is_moving().then(|| drift_warning(margins, iterations)),
            (margins.edge > margins.seeds.max(EDGE_SHARE * saved.mean.abs())).then(|| edge_warning(margins)),
            self.has_clones.then(|| CLONES.into()),
        ];
        let warnings = self.project.warnings(scenario).into_iter().chain(left_out(scenario));
        let warnings = warnings
            .chain(doubts.iter().map(|doubt| doubt.text.clone()))
            .chain(remarks.into_iter().flatten())
            .collect();
        Ok(ComparisonRecord {
            state: State::Finished,
            project: self.project.name.clone(),
            changes: self.project.changed_links.clone(),
            study: self.study.digest.clone(),
            effect: match saved {
                _ if !doubts.is_empty() => Effect::Unknown,
                Interval { low, .. } if low > 0.0 => Effect::Saves,
                Interval { high, .. } if high < 0.0 => Effect::Costs,
                _ => Effect::None,
            },
            doubts,
            vehicle_hours_saved: saved,
            confidence: CONFIDENCE,
            margins,
            base_vehicle_hours: mean(seeds.iter().map(|seed| seed.base.vehicle_hours)),
            project_vehicle_hours: mean(seeds.iter().map(|seed| seed.project.vehicle_hours)),
            appraisal: None,
            iterations,
            digest: runner.digest(),
            warnings,
            wall_s: runner.chain.seconds(),
            seeds,
        })
    }
}

/// The real vehicles that each of a comparison's stands for.
pub(crate) fn expansion(runner: &ChainRunner) -> Result<f64> {
    Ok(Provenance::of(runner.chain.scenario())?.expansion())
}

fn finish(chain: Chain, record: &ComparisonRecord) -> Result<()> {
    let folder = Folder::clone(chain.folder());
    chain.finish(
        |models| page::write_comparison(&folder, models),
        &closing_report(record, &folder),
        &record.warnings,
    )
}
