//! `tidewarp calibrate`: adjusts a study's demand to counts. `journal/calibration.md` has the reasons.
//!
//! A round finds the factors that would fit best if everyone kept their routes, and then lets the new trips find their
//! equilibrium. The round that fits best is kept. Counts that are held out have no say in either.

mod cells;
mod doubts;
mod freedom;
mod outputs;
mod page;
mod passes;
mod solver;

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use cells::Cells;
use doubts::Learnt;
pub use outputs::{CalibrationRecord, OUTPUTS};
pub use page::write_page;
use passes::Driven;
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Folder, Scenario, note};
use tidewarp_assign::{Equilibrium, FinishedRun, Iteration, Runner, judged_loading};
use tidewarp_import::ImportedTrips;

use crate::counts::{Count, Counts, Fit, geh, road_draws};
use crate::names::{roads_of, sample_factors};
use crate::runner::{ChainRunner, digest_of_runs};
use crate::study::{State, Study, StudyRecord, describe, percent};
use crate::{StopCheck, earlier_work};

/// Rounds end once one leaves this share of the error. The first may do so only because the routes have changed.
const LEFT_BY_GOOD_ROUNDS: f64 = 0.93;
/// Or once it is no more than chance makes a count differ from day to day.
const CHANCE_GEH: f64 = 1.0;
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

/// What the user asked for, and what the study had come to.
#[derive(Serialize, Deserialize)]
pub struct Calibration {
    pub counts: Counts,
    /// As a fraction.
    pub most_change: f64,
    pub most_rounds: u32,
    /// How each round's equilibrium is found.
    pub asked: Study,
    /// Whether that of the unchanged demand is found so too, since the study's own is not what `assign` would give now.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub studies_again: bool,
    pub study_folder: PathBuf,
    pub study: StudyRecord,
}

/// A demand in its equilibrium.
struct Round {
    scenario: Scenario,
    /// By cell.
    factors: Vec<f64>,
    last: Iteration,
    has_settled: bool,
    /// By count.
    modelled: Vec<f64>,
    /// The root mean square GEH of the counts that are fitted, each by the say that the latest round gave it.
    error: f64,
}

impl Round {
    fn judge(&mut self, counts: &Counts, says: &[f64]) {
        let (mut squares, mut weights) = (0.0, 0.0);
        for ((count, &modelled), say) in counts.all.iter().zip(&self.modelled).zip(says) {
            let (aim, hours) = (count.aim(), count.hours());
            let (weight, geh) = (aim.weight * say, geh(modelled / hours, aim.vehicles / hours));
            (squares, weights) = (squares + weight * geh.powi(2), weights + weight);
        }
        self.error = (squares / weights).sqrt();
    }
}

/// Gives a round's runs names of their own.
struct InRound<'a, 'b>(&'a mut ChainRunner<'b>, String);

impl Runner for InRound<'_, '_> {
    fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&FinishedRun]) -> Result<FinishedRun> {
        self.0.run(&format!("round-{}-{name}", self.1), scenario, inputs)
    }

    fn has_finished(&self, name: &str) -> bool {
        self.0.has_finished(&format!("round-{}-{name}", self.1))
    }
}

impl Calibration {
    pub(crate) fn carry_out(&self, mut chain: Chain) -> Result<()> {
        if earlier_work::is_one(&chain)? {
            let (had_finished, digest) = (chain.had_finished(), digest_of_runs(chain.folder())?);
            match CalibrationRecord::of(chain.folder()) {
                Ok(Some(record))
                    if record.state == State::Finished && (had_finished || record.digest == digest) =>
                {
                    record.write_validation(chain.folder())?;
                    return earlier_work::check_outputs(&chain).and_then(|()| record.finish(chain));
                }
                _ => earlier_work::begin_again(&mut chain, had_finished)?,
            }
        }
        let mut runner = ChainRunner::new(chain, false);
        let scenario = runner.chain.scenario().clone();
        let studied = self.unchanged(&mut InRound(&mut runner, "0".into()), &scenario)?;
        let last = &studied.0;
        let (counts, check_stop) = (&self.counts, runner.chain.stop_check());
        let (trips, [flow_factor, _]) = (Arc::new(ImportedTrips::of(&scenario)?), sample_factors(&scenario)?);
        let mut driven = Driven {
            passes: vec![Box::default(); trips.all.len()],
            routes: vec![Box::default(); trips.all.len()],
        };
        let judged = |number: usize, scenario, factors, (last, has_settled), modelled: Vec<f64>| {
            let fit = Fit::of(counts, &modelled, Count::is_fitted);
            note(format_args!("round {number}  {}", fit.in_words()));
            if counts.all.iter().any(Count::is_a_test) {
                note(format_args!("held out {}", Fit::of(counts, &modelled, Count::is_a_test).in_words()));
            }
            Round { scenario, factors, last, has_settled, modelled, error: fit.rms_geh }
        };

        let demand = (scenario, trips.positions());
        let modelled =
            passes::read(&mut InRound(&mut runner, "0".into()), &demand, last, counts, &trips, &mut driven)?;
        let roads = roads_of(&demand.0)?;
        let (cells, roads_of_counts) =
            (Cells::new(&trips, &roads, counts), Vec::from_iter(counts.all.iter().map(road_draws(&roads))));
        let mut rounds = vec![judged(0, demand.0, vec![1.0; cells.all.len()], studied, modelled)];
        for number in 1..=self.most_rounds as usize {
            if runner.chain.has_worked() {
                outputs::save(self, &mut runner, &cells, &rounds, State::Running)?;
            }
            let latest = &rounds[number - 1];
            let mut problem =
                cells.problem(counts, &driven.passes, &latest.modelled, &latest.factors, self.most_change);
            let Learnt { says, scatter } = problem.learn_doubts(&*check_stop)?;
            let own_doubts = Vec::from_iter(cells.chance_doubts().into_iter().map(|doubt| scatter * doubt));
            let freedom = problem.free_cells(&roads_of_counts, &own_doubts, &*check_stop)?;
            if freedom > 0.0 {
                note(format_args!(
                    "  Single pairs of zones are set free, since that helps on roads that are left out."
                ));
            }
            let factors = problem.solve(&*check_stop)?;
            let reweighted = |routes: Vec<Box<[u16]>>| {
                let (trips, factors) = (trips.clone(), cells.by_trip(&factors));
                unless_stopped(&*check_stop, move || trips.reweighted(&factors, &routes, flow_factor))?
                    .map_err(anyhow::Error::msg)
            };
            // The first round makes the large change, and detours that suited the old demand would outlast it.
            // So it tries an import's routes, which are no use if they lock up.
            let mut afresh = None;
            if number == 1 {
                let (demand, runner) =
                    (reweighted(Vec::new())?, &mut InRound(&mut runner, "1-afresh".into()));
                afresh = self
                    .equilibrium(runner, &demand.0, |it| it.is_locked_up() || it.locked.is_some())?
                    .map(|found| (demand, found));
            }
            let runner = &mut InRound(&mut runner, number.to_string());
            let (demand, found) = match afresh {
                Some(both) => both,
                None => {
                    let demand = reweighted(driven.routes.clone())?;
                    let found = self.equilibrium(runner, &demand.0, |_| false)?;
                    (demand, found.context("a study needs one iteration at least")?)
                }
            };
            let modelled = passes::read(runner, &demand, &found.0, counts, &trips, &mut driven)?;
            rounds.push(judged(number, demand.0, factors, found, modelled));
            rounds.iter_mut().for_each(|round| round.judge(counts, &says));
            let least_before = rounds[..number].iter().map(|round| round.error).fold(f64::MAX, f64::min);
            let error = rounds[number].error;
            if error < CHANCE_GEH || number > 1 && error >= LEFT_BY_GOOD_ROUNDS * least_before {
                break;
            }
        }
        outputs::save(self, &mut runner, &cells, &rounds, State::Finished)?.finish(runner.chain)
    }

    /// The equilibrium of the study's own demand, and whether it has settled.
    fn unchanged(&self, runner: &mut InRound, scenario: &Scenario) -> Result<(Iteration, bool)> {
        if self.studies_again {
            note(format_args!(
                "`assign` would not give this study now, so its routes are found again first."
            ));
            return self
                .equilibrium(runner, scenario, |_| false)?
                .context("a study needs one iteration at least");
        }
        let last = self.study.history.last().context("the study has no iteration")?;
        for run in [&last.plans, &last.loading] {
            runner.0.chain.adopt(&Folder::at(&self.study_folder), &run.id)?;
        }
        Ok((last.clone(), self.study.converged || self.study.settled))
    }

    /// As `assign` finds it, and whether it has settled. `None` if its first iteration is a false start.
    fn equilibrium(
        &self,
        runner: &mut InRound,
        scenario: &Scenario,
        is_a_false_start: fn(&Iteration) -> bool,
    ) -> Result<Option<(Iteration, bool)>> {
        let mut equilibrium = Equilibrium::start(runner, scenario, self.asked.rule)?;
        for left in (0..self.asked.most_iterations).rev() {
            let iteration = equilibrium.iterate(runner, equilibrium.damping(left))?.clone();
            let number = equilibrium.iterations.len();
            note(format_args!("  iteration {number:3}  {}", describe(&iteration, self.study.expansion)));
            runner.0.discard(equilibrium.spent())?;
            if number == 1 && is_a_false_start(&iteration) {
                note(format_args!("  These routes lock up, so the round starts from the study's."));
                let runs =
                    [iteration.first_plans(), &iteration.plans, &iteration.loading, iteration.next_plans()];
                return runner.0.discard(runs.into_iter().chain(equilibrium.hierarchy())).map(|()| None);
            }
            if self.asked.ending(&equilibrium.iterations).is_some() {
                break;
            }
        }
        runner.0.discard(equilibrium.hierarchy())?;
        let has_settled = self.asked.ending(&equilibrium.iterations).is_some();
        Ok(equilibrium.iterations.pop().map(|last| (last, has_settled)))
    }

    fn unsettled_warning(&self, round: &Round) -> Option<String> {
        let doubt = format!(
            "The routes of the adjusted demand did not converge: the gap is {}. So the fit may change as they settle.",
            percent(round.last.gap)
        );
        (!round.has_settled).then_some(doubt)
    }
}

/// For long work that cannot look for a stop itself. It is left to end with the program.
fn unless_stopped<T: Send + 'static>(
    check_stop: StopCheck,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    // A pool of its own leaves the usual one free to write the report.
    let (pool, (sender, receiver)) = (rayon::ThreadPoolBuilder::new().build()?, mpsc::channel());
    std::thread::spawn(move || sender.send(pool.install(work)).ok());
    loop {
        check_stop()?;
        match receiver.recv_timeout(BETWEEN_LOOKS) {
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            done => return done.context("the adjusted trips could not be routed"),
        }
    }
}

/// The scenario that drives an iteration's routes again, and counts vehicles in the scenario's own bins.
fn counted_loading(scenario: &Scenario, last: &Iteration, bin_ms: u64) -> Scenario {
    let mut loading = judged_loading(scenario, &last.plans, last.storage_percent);
    loading.overrides.extend(counting_keys(bin_ms));
    loading
}

pub(crate) fn counting_keys(bin_ms: u64) -> [String; 3] {
    ["output.tables=[link_stats]".into(), "output.delays=false".into(), format!("output.bin={bin_ms}ms")]
}
