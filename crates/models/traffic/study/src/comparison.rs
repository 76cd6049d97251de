//! `tidewarp compare`: what a project changes, against a study.
//!
//! A study that has met its goal still drifts, by more than many projects save. So the base is iterated further
//! too, side by side with the project, on the same draws and by the same steps. Only their difference is reported.

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, EarlierRun, Exit, Folder, Scenario, note};
use tidewarp_assign::{Changes, CutOff, Equilibrium, FinishedRun, Iteration, Rule, Runner};
use tidewarp_import::Provenance;
use tidewarp_traffic::link_stats_table;

use crate::changed_links::{ChangedLink, listing};
use crate::interval::{Confidence, Interval, mean};
use crate::project::Project;
use crate::runner::ChainRunner;
use crate::study::{State, StudyRecord, describe, percent, unfinished_warning};
use crate::{outputs, page};

/// The cases, which also name the results folders of their last loadings under the first seed.
pub const PROJECT: &str = "project";
pub const BASE: &str = "base";
const CONFIDENCE: f64 = 0.95;
/// A case is warned of if its gap is this many times the study's goal.
const TOLERATED_GAP: f64 = 2.0;

/// What the user asked for, and what the study had come to.
#[derive(Serialize, Deserialize)]
pub struct Comparison {
    pub project: Project,
    pub seeds: u32,
    /// Of each case and seed. The later half are averaged.
    pub iterations: usize,
    pub keeps_iterations: bool,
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
    pub base_vehicle_hours: f64,
    pub project_vehicle_hours: f64,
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
    iterations: Vec<Iteration>,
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
        let seeds = match (0..self.seeds).map(|seed| self.try_seed(&mut runner, seed)).collect::<Result<_>>()
        {
            Err(error) if error.is::<CutOff>() => {
                return runner.chain.abandon().and(Err(Exit::BadInput.mark()(error)));
            }
            seeds => seeds?,
        };
        let record = self.record(seeds, &runner);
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

    fn try_seed(&self, runner: &mut ChainRunner, seed: u32) -> Result<Seed> {
        let (scenario, rule): (Scenario, Rule) = (runner.chain.scenario().clone(), self.study.rule);
        let start = Equilibrium::reseed(runner, &scenario, rule, &self.study.history, seed)?;
        let mut cases = [
            (PROJECT, start.branch(runner, PROJECT, &self.project.changes)?),
            (BASE, start.branch(runner, BASE, &Changes::new())?),
        ];
        runner.discard([start.plans()])?;
        for number in 1..=self.iterations {
            let [one, other] = cases.each_ref().map(|(_, branch)| branch.damping(self.iterations - number));
            for (name, branch) in &mut cases {
                let iteration = describe(branch.iterate(runner, one.stronger(other))?);
                note(format_args!(
                    "seed {} of {}, iteration {number:3}, {name:7}  {iteration}",
                    seed + 1,
                    self.seeds
                ));
                if let [.., previous, _] = self.own_iterations(branch) {
                    runner.discard_iteration(previous)?;
                }
            }
        }
        let [project, base] = cases;
        let (project, base) = (self.conclude(runner, project, seed)?, self.conclude(runner, base, seed)?);
        Ok(Seed { vehicle_hours_saved: base.vehicle_hours - project.vehicle_hours, base, project })
    }

    /// Those after the study's.
    fn own_iterations<'a>(&self, branch: &'a Equilibrium) -> &'a [Iteration] {
        &branch.iterations[self.study.history.len()..]
    }

    fn conclude(
        &self,
        runner: &mut ChainRunner,
        (name, branch): (&str, Equilibrium),
        seed: u32,
    ) -> Result<Case> {
        let iterations = self.own_iterations(&branch).to_vec();
        let last = &iterations[iterations.len() - 1];
        if seed == 0 {
            runner.run_into(name, branch.full_loading(last), &last.plans)?;
        }
        let volumes = volumes(
            runner,
            &format!("seed-{}-{name}-volumes", seed + 1),
            branch.full_loading(last),
            &last.plans,
        )?;
        runner.discard([&last.plans, &last.loading, &last.replanning])?;
        let averaged = &iterations[self.iterations / 2..];
        let expansion = Provenance::of(runner.chain.scenario())?.expansion();
        let hours = |iteration: &Iteration| expansion * iteration.vehicle_hours();
        Ok(Case {
            vehicle_hours: mean(averaged.iter().map(hours)),
            gap: mean(averaged.iter().map(|iteration| iteration.gap)),
            vehicle_hours_by_iteration: iterations.iter().map(hours).collect(),
            iterations,
            volumes: volumes
                .into_iter()
                .map(|volume| (expansion * f64::from(volume)).round() as u32)
                .collect(),
        })
    }

    fn record(&self, seeds: Vec<Seed>, runner: &ChainRunner) -> ComparisonRecord {
        let saved = Confidence::new(CONFIDENCE, seeds.len())
            .interval(seeds.iter().map(|seed| seed.vehicle_hours_saved));
        let of_demand = self.project.warnings(runner.chain.scenario());
        let warnings = [
            self.warning(BASE, seeds.iter().map(|seed| &seed.base)),
            self.warning(PROJECT, seeds.iter().map(|seed| &seed.project)),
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
            base_vehicle_hours: mean(seeds.iter().map(|seed| seed.base.vehicle_hours)),
            project_vehicle_hours: mean(seeds.iter().map(|seed| seed.project.vehicle_hours)),
            iterations: self.iterations,
            digest: runner.digest(),
            warnings: of_demand.into_iter().chain(warnings.into_iter().flatten()).collect(),
            wall_s: runner.chain.seconds(),
            seeds,
        }
    }

    /// The worst thing that can be said of a case's averaged iterations.
    fn warning<'a>(
        &self,
        name: &str,
        cases: impl ExactSizeIterator<Item = &'a Case> + Clone,
    ) -> Option<String> {
        let averaged = || cases.clone().flat_map(|case| &case.iterations[self.iterations / 2..]);
        let gap = mean(cases.clone().map(|case| case.gap));
        let warning = if let Some(warning) =
            averaged().max_by_key(|iteration| iteration.unfinished).and_then(unfinished_warning)
        {
            warning
        } else if averaged().any(Iteration::has_extra_storage) {
            "The network locked up, and had extra storage in iterations that were averaged. Give more --iterations.".into()
        } else if gap > TOLERATED_GAP * self.study.goal {
            format!("The gap is still {}, so routes have not settled. Give more --iterations.", percent(gap))
        } else {
            return None;
        };
        Some(format!("In the {name} case: {warning}"))
    }
}

/// Drives a loading again with one bin for the whole run.
fn volumes(
    runner: &mut ChainRunner,
    name: &str,
    mut loading: Scenario,
    plans: &FinishedRun,
) -> Result<Vec<u32>> {
    loading.overrides.extend(["output.tables=[link_stats]", "output.bin=24000h"].map(String::from));
    let (run, mut volumes) = (runner.run(name, loading, &[plans])?, Vec::new());
    runner.chain.fetch(&run.id)?.read(&link_stats_table(), EarlierRun::ALL_ROWS, |row| {
        let &[_, _, link, volume, ..] = row else { unreachable!() };
        volumes.resize(volumes.len().max(link as usize + 1), 0);
        volumes[link as usize] += volume as u32;
    });
    Ok(volumes)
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
    let (verdict, range) = match record.effect {
        Effect::Saves => {
            (format!("{} vehicle-hours", in_words(mean)), format!("saves {low:.1} to {high:.1}"))
        }
        Effect::Costs => {
            (format!("{} vehicle-hours", in_words(mean)), format!("costs {:.1} to {:.1}", -high, -low))
        }
        Effect::None => (
            "has no effect that can be told from the noise".into(),
            format!("lies between a cost of {:.1} and a saving of {high:.1}", low.abs()),
        ),
    };
    let seeds = Vec::from_iter(record.seeds.iter().map(|seed| in_words(seed.vehicle_hours_saved)));
    format!(
        "The project `{project}` {verdict}\n  \
         effect   {range} vehicle-hours, with {:.0}% confidence\n  \
         seeds    {}\n  \
         changes  {}\n  \
         totals   {base_vehicle_hours:.1} vehicle-hours in the base, {project_vehicle_hours:.1} with the project\n  \
         work     {iterations} iterations of each case and seed, in {wall_s:.1} s\n  \
         digest   {digest}\n  \
         results  {}",
        100.0 * CONFIDENCE,
        seeds.join(", "),
        listing(&record.changes),
        folder.path().display()
    )
}
