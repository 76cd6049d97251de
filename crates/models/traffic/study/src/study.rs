//! `tidewarp assign`: iterates route choice until it has settled, and fills the study's folder.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Exit, Folder, Outlook, Scenario, Time, note};
use tidewarp_assign::{CutOff, Damping, Ending, Equilibrium, Iteration, Rule, Trend};
use tidewarp_import::{Provenance, TripCounts};

use crate::changed_links::listing;
use crate::lender::Lender;
use crate::names::roads_of;
use crate::project::Project;
use crate::runner::{ChainRunner, check_own};
use crate::study_words::{closing_report, earlier_verdict_note, warnings};
use crate::time_left::{ENDING, Pace, iterations_left};
use crate::{outputs, page};

/// The results folder of the last loading.
pub const FINAL: &str = "final";

pub(crate) const OTHER_TRAFFIC: &str = "the last loading does not come out as it did under the build that ran it; \
                                        `tidewarp resume --recompute` makes every run again";

/// What the user asked for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Study {
    /// As a fraction.
    pub goal: f64,
    pub most_iterations: usize,
    pub rule: Rule,
    pub keeps_iterations: bool,
    /// The length of the skims' periods, unless none are wanted.
    pub skim_period_ms: Option<Time>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<Lender>,
    /// What is done to the scenario's roads first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<Box<Project>>,
    /// The iterations that were once to be the last, and therefore had the true storage.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_limits: Vec<usize>,
    /// The limit that a deadline last brought it down to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_limit: Option<usize>,
    /// The user's own limit, while a deadline's is in its place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_iterations: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Or killed.
    Running,
    Finished,
    Stopped,
}

/// `study.json`. The figures are those of the last iteration.
#[derive(Serialize, Deserialize)]
pub struct StudyRecord {
    pub state: State,
    /// Why it stopped.
    pub reason: Option<String>,
    /// Why it needs no more iterations. Earlier releases did not tell.
    #[serde(default)]
    pub ending: Option<Ending>,
    pub converged: bool,
    /// Whether it has an ending, and has finished.
    #[serde(default)]
    pub settled: bool,
    pub locked_up: bool,
    /// The fewest and the most vehicle-hours, if they hang on a near tie.
    #[serde(default)]
    pub knife_edge: Option<[f64; 2]>,
    /// Likewise, if the trips are a sample that cannot tell them. They then stand in the place of `vehicle_hours`.
    #[serde(default)]
    pub sample_range: Option<[f64; 2]>,
    pub iterations: usize,
    pub gap: Option<f64>,
    pub goal: f64,
    pub rule: Rule,
    /// The name of the project that its roads have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    /// Of the rows of all its runs, in order.
    pub digest: String,
    /// The real vehicles that each simulated one stands for. The next four are multiplied by it, and `history` is not.
    pub expansion: f64,
    pub trips: u64,
    pub unfinished: u64,
    pub vehicle_hours: f64,
    /// How far from those the hours of four times as many iterations may lie.
    #[serde(default)]
    pub vehicle_hours_margin: Option<f64>,
    pub warnings: Vec<String>,
    pub wall_s: f64,
    #[serde(default)]
    pub cpu_s: f64,
    pub history: Vec<Iteration>,
}

impl StudyRecord {
    pub const NAME: &str = "study.json";

    /// The step and the storage that each of the chain's recorded iterations had. Another build may have chosen them.
    fn steps_in(chain: &Chain) -> Vec<Damping> {
        Self::history_in(chain).iter().map(Damping::of).collect()
    }

    /// Those of the recorded iterations that are the chain's.
    pub(crate) fn history_in(chain: &Chain) -> Vec<Iteration> {
        let folder = chain.folder();
        let is_sound = |bytes: &Vec<u8>| folder.check_as_written(Self::NAME.as_ref(), bytes).is_ok();
        let bytes = folder.read(Self::NAME).ok().flatten().filter(is_sound);
        let record = bytes.and_then(|bytes| serde_json::from_slice::<Self>(&bytes).ok());
        let history = record.into_iter().flat_map(|record| record.history);
        history.filter(|it| chain.has_run(&it.replanning.id)).collect()
    }

    /// That of a finished study whose routes are for its scenario's own roads.
    pub fn of_base(folder: &Folder) -> Result<Self> {
        match Self::of_finished(folder)? {
            Self { project: Some(name), .. } => Err(Exit::BadInput.because(format!(
                "the study in {} has the project `{name}`; expected one that was made without --project",
                folder.path().display()
            ))),
            record => {
                tidewarp_import::check_for_route_choice(&Chain::scenario_in(folder)?)
                    .map_err(Exit::BadInput.mark())?;
                Ok(record)
            }
        }
    }

    /// The scenario for work that goes on from the study in this folder. It iterates afresh, so it follows the latest edition.
    pub fn scenario_for_sequel(folder: &Folder) -> Result<Scenario> {
        Ok(Scenario { model_version: Default::default(), ..Chain::scenario_in(folder)? })
    }

    pub fn of_finished(folder: &Folder) -> Result<Self> {
        let path = folder.path().display();
        let record = folder.read_json::<Self>(Self::NAME).map_err(Exit::BadInput.mark())?;
        match record {
            Some(record) if record.state == State::Finished => {
                check_own(folder, Self::NAME, &record.digest).map(|()| record)
            }
            Some(_) => Err(Exit::BadInput.because(format!(
                "the study in {path} has not finished; `tidewarp resume {path}` carries it on"
            ))),
            None => {
                Err(Exit::BadInput.because(format!("{path} holds no study; `tidewarp assign` makes one")))
            }
        }
    }
}

impl Study {
    pub(crate) fn carry_out(&self, chain: Chain) -> Result<()> {
        let (mut runner, mut history) = (ChainRunner::new(chain, self.keeps_iterations), Vec::new());
        let steps_taken = StudyRecord::steps_in(&runner.chain);
        if let Err(error) = self.iterate(&mut runner, &mut history, &steps_taken) {
            if error.is::<CutOff>() || runner.chain.was_refused(&error) {
                return runner.chain.abandon().and(Err(Exit::BadInput.mark()(error)));
            }
            if !runner.chain.had_finished() {
                // A full disk may be why it stopped, and that is what to tell.
                self.note_stop(&mut runner, &history, format!("{error:#}")).ok();
            }
            return Err(error);
        }
        let judged = self.save(&mut runner, &history, State::Finished, None)?;
        let folder = Folder::clone(runner.chain.folder());
        // A finished study keeps its record, which an earlier release may have judged by other rules.
        let kept = runner.chain.had_finished().then(|| StudyRecord::of_finished(&folder).ok()).flatten();
        if kept.as_ref().is_some_and(|kept| kept.converged && !judged.converged) {
            note(format_args!("{}", earlier_verdict_note(&history)));
        }
        let record = kept.unwrap_or(judged);
        runner.chain.finish(
            |models| page::write_study(&folder, models),
            &closing_report(&record, &folder),
            &record.warnings,
        )
    }

    fn note_stop(&self, runner: &mut ChainRunner, history: &[Iteration], reason: String) -> Result<()> {
        let (state, reason) = (State::Stopped, Some(reason));
        if history.len() >= StudyRecord::history_in(&runner.chain).len() {
            return self.save(runner, history, state, reason).map(drop);
        }
        let folder = runner.chain.folder();
        let record = folder.read_json(StudyRecord::NAME)?.context("the study's record has gone")?;
        Ok(folder.write_json(StudyRecord::NAME, &StudyRecord { state, reason, ..record })?)
    }

    fn iterate(
        &self,
        runner: &mut ChainRunner,
        history: &mut Vec<Iteration>,
        steps_taken: &[Damping],
    ) -> Result<()> {
        let scenario = runner.chain.scenario().clone();
        let expansion = Provenance::of(&scenario)?.expansion();
        // The record stands until the iterations that it has have been gone through again.
        let save = |runner: &mut ChainRunner, history: &[Iteration]| {
            (history.len() >= steps_taken.len() && !runner.chain.had_finished())
                .then(|| self.save(runner, history, State::Running, None))
                .transpose()
        };
        save(runner, history)?;
        Outlook { stage: "iteration 1".into(), ..Outlook::default() }.show();
        let mut equilibrium = match &self.from {
            Some(lender) => lender.start(runner, &scenario, self.rule, self.project.as_deref())?,
            None => Equilibrium::start(runner, &scenario, self.rule)?,
        };
        if let Some(project) = &self.project {
            note(format_args!("The project changes {}", listing(&project.changed_links)));
            let undiverted =
                Vec::from_iter(equilibrium.hierarchy().into_iter().chain([equilibrium.plans()]).cloned());
            equilibrium = equilibrium.on_changed_roads(runner, &project.changes)?;
            runner.discard(&undiverted)?;
        }
        let (mut pace, mut limit) = (Pace::start(), self.most_iterations);
        while let Some(left) = limit.checked_sub(history.len() + 1) {
            let was_last = self.earlier_limits.contains(&(history.len() + 1));
            let damping = equilibrium.damping(if was_last { 0 } else { left });
            let damping = steps_taken.get(history.len()).copied().unwrap_or(damping);
            let is_own = !runner.chain.has_finished(&equilibrium.next_names()[0]);
            let iteration = equilibrium.iterate(runner, damping)?.clone();
            pace.end_iteration(is_own && iteration.drove_all());
            let is_anothers = |it: &Iteration| runner.chain.is_another_builds(&it.next_plans().id);
            if !is_anothers(&iteration) && history.last().is_some_and(is_anothers) {
                note(format_args!(
                    "An earlier build began this study. It goes on from its last routes, by the present method."
                ));
            }
            runner.discard(equilibrium.spent())?;
            let line = describe(&iteration, expansion);
            history.push(iteration);
            let is_last = self.ends_with(history, &runner.chain)?;
            let outlook = self.outlook(history, is_last || left == 0, &pace);
            let time_left = outlook.time_left().map(|text| format!("  ({text})")).unwrap_or_default();
            note(format_args!("iteration {:3}  {line}{time_left}", history.len()));
            outlook.show();
            save(runner, history)?;
            if is_last {
                break;
            }
            limit = self.limit_for_deadline(&mut runner.chain, history, &pace, limit)?;
        }
        let has_ending = self.ending(history).is_some();
        let last = history.last_mut().context("a study needs one iteration at least")?;
        let may_tip = has_ending && last.has_forks() && !equilibrium.is_large();
        if runner.chain.name_after(&last.next_plans().id)?.map_or(may_tip, |next| next != FINAL) {
            let [shorter, longer] = &equilibrium.tip_both_ways(runner)?;
            last.tipped_ms = Some([shorter.total("travel_ms")?, longer.total("travel_ms")?]);
            runner.discard([shorter, longer])?;
        }
        // A finished study can be taken further.
        equilibrium.hierarchy().map(|run| runner.chain.keep(&run.id)).transpose()?;
        let loading = runner.as_driven(&equilibrium, last, FINAL)?;
        let outputs =
            outputs::prepare_last_iteration(&mut runner.chain, loading.clone(), last, self.skim_period_ms)?;
        let finish_outputs = runner.chain.meanwhile(outputs);
        let travel_ms = runner.run_into(FINAL, loading, &last.plans)?;
        if travel_ms.is_some_and(|travel_ms| travel_ms != last.travel_ms) {
            return Err(Exit::Stopped.because(OTHER_TRAFFIC));
        }
        finish_outputs()
    }

    fn outlook(&self, history: &[Iteration], has_ended: bool, pace: &Pace) -> Outlook {
        let trend = Trend::of(history);
        let (stage, left) = match has_ended {
            true => ("last loading".into(), 0.0),
            false => (
                format!("iteration {}", history.len() + 1),
                iterations_left(history, self.goal, self.most_iterations),
            ),
        };
        let margin = Trend::margin_of(history).zip(history.last());
        let margin = margin.map(|(margin, last)| margin / last.vehicle_hours().max(f64::MIN_POSITIVE));
        let figures = [("gap", trend.gaps().last().copied()), ("margin of the hours", margin)];
        let figures = figures.into_iter().filter_map(|(name, share)| Some((name, percent(share?)))).collect();
        Outlook { stage, figures, end: pace.end_after(left + ENDING) }
    }

    pub(crate) fn ending(&self, history: &[Iteration]) -> Option<Ending> {
        Trend::of(history).ending(self.goal)
    }

    /// What an earlier command did after the last stands, even if this build would have done otherwise.
    fn ends_with(&self, history: &[Iteration], chain: &Chain) -> Result<bool> {
        let Some(iteration) = history.last() else { return Ok(false) };
        Ok(match chain.name_after(&iteration.next_plans().id)? {
            Some(next) => !next.starts_with(&format!("{:03}-", history.len() + 1)),
            None => self.ending(history).is_some() || chain.has_begun_into(FINAL, &iteration.plans.id),
        })
    }

    fn save(
        &self,
        runner: &mut ChainRunner,
        history: &[Iteration],
        state: State,
        reason: Option<String>,
    ) -> Result<StudyRecord> {
        runner.chain.save_runs_for(&runner.digest())?;
        let (last, provenance) = (history.last(), Provenance::of(runner.chain.scenario())?);
        let expansion = provenance.expansion();
        let last_of_all = last.filter(|_| state == State::Finished);
        let of_end = last_of_all.map(|last| {
            [
                left_out(runner.chain.scenario()),
                self.project.as_ref().map(|project| project.doubts.clone()).unwrap_or_default(),
                self.deadline_warnings(&runner.chain, history),
                warnings(last, history, self.goal, expansion),
            ]
            .concat()
        });
        let knife_edge = last.and_then(Iteration::knife_edge).map(|ends| ends.map(|hours| expansion * hours));
        let is_in_doubt = last.is_some_and(|last| last.is_undecided() || last.has_many_late());
        let ending = self.ending(history).filter(|_| !is_in_doubt);
        let vehicle_hours = expansion * last.map_or(0.0, Iteration::vehicle_hours);
        let (are_copies, margin) = (provenance.copies > 1.0, Trend::margin_of(history));
        let margin = margin.map(|hours| expansion * hours);
        let sample_range = match last {
            Some(_) if are_copies && state == State::Finished => {
                range_of_copies(&runner.chain, vehicle_hours, margin)?
            }
            Some(last) if !are_copies => tidewarp_traffic::travel_range(provenance.sample, |name| {
                last.loading.total(name).unwrap_or(0)
            }),
            _ => None,
        };
        let record = StudyRecord {
            state,
            reason,
            ending,
            converged: ending == Some(Ending::Converged),
            settled: ending.is_some() && state == State::Finished,
            knife_edge,
            sample_range,
            locked_up: last.is_some_and(Iteration::is_locked_up),
            iterations: history.len(),
            gap: last.map(|last| last.gap),
            goal: self.goal,
            rule: self.rule,
            project: self.project.as_ref().map(|project| project.name.clone()),
            digest: runner.digest(),
            expansion,
            trips: last.map_or(0, |last| expanded(last.trips, expansion)),
            unfinished: last.map_or(0, |last| expanded(last.unfinished, expansion)),
            vehicle_hours,
            // Alone, it would pass for all the doubt that there is.
            vehicle_hours_margin: margin.filter(|_| !are_copies || sample_range.is_some()),
            warnings: [provenance.warnings(), of_end.unwrap_or_default()].concat(),
            wall_s: runner.chain.seconds(),
            cpu_s: runner.chain.cpu_seconds(),
            history: history.into(),
        };
        outputs::write_iterations(runner.chain.folder(), &[(None, history)])?;
        runner.chain.folder().write_json(StudyRecord::NAME, &record)?;
        Ok(record)
    }
}

/// The hours of the real trips, where the study's are copies of a sample. `of_routes` is the margin of its iterations.
fn range_of_copies(chain: &Chain, hours: f64, of_routes: Option<f64>) -> Result<Option<[f64; 2]>> {
    let last = chain.models().open_run(&chain.folder().within(FINAL))?;
    let margin = tidewarp_report::sample_margin_hours(&last, &roads_of(&last.scenario)?);
    let margin = margin.map(|margin| margin + of_routes.unwrap_or(0.0));
    Ok(margin.map(|margin| [(hours - margin).max(0.0), hours + margin]))
}

/// Says which trips `start` and `end` leave out.
pub fn left_out(scenario: &Scenario) -> Vec<String> {
    TripCounts::of(scenario).unwrap_or_default().warnings()
}

/// The real vehicles that so many simulated ones stand for.
pub fn expanded(count: u64, expansion: f64) -> u64 {
    (expansion * count as f64).round() as u64
}

/// Says why a loading's times cannot be trusted, if many of its trips did not finish.
pub fn unfinished_warning(loading: &Iteration, expansion: f64) -> Option<String> {
    let [unfinished, trips, forced_releases] =
        [loading.unfinished, loading.trips, loading.forced_releases].map(|count| expanded(count, expansion));
    if loading.is_locked_up() {
        return Some(format!(
            "The network locks up (gridlock), so this is no equilibrium: {unfinished} of {trips} trips did not finish, and \
             {forced_releases} vehicles were forced into full links. The demand is more than the roads can carry; check \
             the capacities and the period, or lower the demand."
        ));
    }
    (unfinished > 0).then(|| {
        format!("{unfinished} of {trips} trips were still under way at the end, and the vehicle-hours count them only until then. Set a later `end`.")
    })
}

pub fn describe(iteration: &Iteration, expansion: f64) -> String {
    let [switched, unfinished, turns] =
        [iteration.switched, iteration.unfinished, iteration.turns()].map(|count| expanded(count, expansion));
    let storage_percent = iteration.storage_percent;
    let remarks = [
        (unfinished > 0).then(|| format!("  {unfinished} unfinished")),
        iteration
            .trips_near_jams
            .map(|trips| format!("  driving only the {} trips near jams", expanded(trips, expansion))),
        (turns > 0).then(|| format!("  {turns} turned off at forks")),
        iteration.is_locked_up().then(|| "  locked up".into()),
        iteration
            .has_extra_storage()
            .then(|| format!("  with {storage_percent}% of the storage, against gridlock")),
    ];
    let (gap, hours, remarks) = (
        percent(iteration.gap),
        expansion * iteration.vehicle_hours(),
        String::from_iter(remarks.into_iter().flatten()),
    );
    format!("gap {gap:>7}  {hours:.0} vehicle-hours  {switched} trips switch{remarks}")
}

pub fn percent(fraction: f64) -> String {
    format!("{:.2}%", 100.0 * fraction)
}
