//! One run in the coordinator's hands, through as many epochs as it takes.

use std::time::Duration;

use tidewarp_catalog::Decisions;
use tidewarp_checkpoint::{
    CheckpointId, Demand, EpochId, HistoryId, Outcome, RunId, Settings, SettingsPatch, StopReason,
};
use tidewarp_messages::{Ailment, Refusal, TroubleSource, timing};
use tidewarp_model::{Scenario, Time};

use super::attempts;
use super::confirmation::Kind;
use super::context::{EpochEnd, JobContext, JobEvent};
use super::epoch::Epoch;
use super::outlook::Outlook;
use super::placement::{self, Invitation, Needs, Shunned, Suspects};
use super::planning::Plan;
use super::queue::{ALL_MACHINES, Offer, Pool};
use super::recovery::{Goal, Launch, Model, plan_epoch};
use super::roster::Roster;
use super::stage::Stage;
use crate::model_info::ModelInfo;
use crate::{Effect, Entry, Record, Standing, Turn};

/// The run stops after this many bursts of failures with no checkpoint between, if they have also used up its patience twice.
const MOST_FAILURES: u32 = 10;

/// If a run fails on so many machines one after another, the fault is its own, and to shun more of them excuses it no longer.
const MOST_EXCUSES: usize = 32;

/// By then a run has shunned a machine that alone lacks the memory.
const FAILURES_IN_A_CROWD: u32 = 3;

/// By then the fault may be one that only a probe of every machine can find.
const FAILURES_AMONG_FEW: u32 = 2;

/// A command that has met with so many failures keeps no other waiting.
const FAILURES_OF_A_STUCK_COMMAND: u32 = 3;

/// What the job is to do that is not yet in a saved manifest.
#[derive(Clone, PartialEq)]
pub enum Intent {
    Submit {
        scenario: Scenario,
        settings: Settings,
        standing: Standing,
    },
    Resume {
        patch: SettingsPatch,
        recompute: bool,
    },
    /// Nothing but to go on.
    Continue,
}

impl Intent {
    /// The settings that its command has named.
    pub fn patch(&self) -> SettingsPatch {
        match self {
            Self::Submit { settings, .. } => SettingsPatch::of(settings),
            Self::Resume { patch, .. } => patch.clone(),
            Self::Continue => SettingsPatch::default(),
        }
    }

    pub fn unsaved_bytes(&self) -> Option<u64> {
        if let Self::Submit { scenario, .. } = self { Some(scenario.bytes() as u64) } else { None }
    }
}

pub struct Job {
    pub history: HistoryId,
    pub stage: Stage,
    /// Whether a manifest of the run may have been written, by this job or an earlier one.
    pub may_be_saved: bool,
    pub last_epoch: Option<EpochId>,
    pub outlook: Outlook,
    intent: Intent,
    /// Whether the run's entry shows that as done, which is a moment before its epoch has opened.
    is_carried_out: bool,
    /// The furthest checkpoint that an epoch has known of.
    furthest_found: Time,
    /// From when it was due to go on, if it is held back for a last try.
    held_since: Option<Duration>,
    /// Known once a manifest has been read, if not before.
    settings: Option<Settings>,
    /// Kept from one epoch to the next, since building it may be slow.
    model: Model,
    setbacks: Setbacks,
    /// When its last epoch was planned.
    planned_at: Duration,
    suspects: Suspects,
    /// Whether the next epoch follows a failure, and so counts as a recovery.
    follows_failure: bool,
    /// How many machines were to run workers in the last epoch, and the most that have been found to lack the memory.
    machines_tried: usize,
    machines_too_few: usize,
    /// Whether the last plan left some of its machines without workers. Sick ones are then not the cure for a lack of room.
    had_idle_machines: bool,
    /// As for machines, so for allotments: the last one, and the least that may have the memory.
    allotment_tried: u32,
    least_allotment: u32,
    /// Whether its last epoch asked only a few machines, and whether the next must ask all.
    has_asked_few: bool,
    must_ask_all: bool,
}

/// Since the run last saved a checkpoint.
struct Setbacks {
    since: Duration,
    failures: u32,
    /// One fault can end several epochs in quick succession, as each machine finds its own links broken.
    bursts: u32,
    burst_ends: Duration,
    /// Those that may have come about only because a worker was slow.
    slow_failures: u32,
    short_since: Option<Duration>,
    /// Whether its last shortage was of room.
    lacks_room: bool,
    /// How many machines were known to kill their workers, at the last failure.
    machines_dying: usize,
    /// Whether it has taken them for cured before they said so. It does that once, or two faults could take turns for ever.
    has_presumed_a_cure: bool,
    /// The most machines that have been found to blame for a failure, each by being lost or shunned.
    machines_blamed: usize,
}

impl Setbacks {
    /// Says whether some machine has been cured since the last failure. One says so itself only at its next test.
    fn note_dying(&mut self, machines: usize, has_lost_workers: bool) -> bool {
        let seem_cured = machines > 0 && !has_lost_workers && self.bursts + 1 >= MOST_FAILURES;
        machines < std::mem::replace(&mut self.machines_dying, machines)
            || (seem_cured && !std::mem::replace(&mut self.has_presumed_a_cure, true))
    }

    fn none(now: Duration) -> Self {
        Self {
            since: now,
            failures: 0,
            bursts: 0,
            burst_ends: now,
            slow_failures: 0,
            short_since: None,
            lacks_room: false,
            machines_dying: 0,
            has_presumed_a_cure: false,
            machines_blamed: 0,
        }
    }
}

impl Job {
    pub fn new(now: Duration, history: HistoryId, intent: Intent) -> Self {
        Self {
            history,
            stage: Stage::Waiting { until: now },
            may_be_saved: !matches!(intent, Intent::Submit { standing: Standing::Current, .. }),
            last_epoch: None,
            outlook: Outlook::default(),
            settings: if let Intent::Submit { settings, .. } = &intent {
                Some(settings.clone())
            } else {
                None
            },
            model: match &intent {
                Intent::Submit { scenario, .. } => Model::new(Some(scenario.clone())),
                _ => Model::new(None),
            },
            setbacks: Setbacks::none(now),
            planned_at: now,
            held_since: None,
            suspects: Suspects::default(),
            follows_failure: false,
            intent,
            is_carried_out: false,
            furthest_found: 0,
            machines_tried: 0,
            machines_too_few: 0,
            had_idle_machines: false,
            allotment_tried: ALL_MACHINES,
            least_allotment: 0,
            has_asked_few: false,
            must_ask_all: false,
        }
    }

    /// For a run that another coordinator had started.
    pub fn after_failure(now: Duration, history: HistoryId) -> Self {
        Self { follows_failure: true, ..Self::new(now, history, Intent::Continue) }
    }

    pub fn short_since(&self) -> Option<Duration> {
        self.setbacks.short_since
    }

    /// For a run that was already waiting for something in this process's last term.
    pub fn short_from(mut self, since: Option<Duration>) -> Self {
        self.setbacks.short_since = since;
        self
    }

    pub fn run(&self) -> RunId {
        self.history.run
    }

    /// Whether the run is saved and is to go on, and no epoch has all the copies of all that it must keep.
    pub fn may_lack_copies(&self) -> bool {
        matches!(self.intent, Intent::Continue | Intent::Resume { .. })
            && !self.stage.active().is_some_and(Epoch::keeps_everything)
    }

    pub fn is_submission(&self) -> bool {
        matches!(self.intent, Intent::Submit { .. })
    }

    /// Whether it is doing just what is asked already.
    pub fn is_doing(&self, intent: &Intent) -> bool {
        self.intent == *intent
    }

    /// Whether it is getting on with a command, which goes before any other.
    pub fn is_busy(&self) -> bool {
        let is_stuck =
            self.setbacks.short_since.is_some() || self.setbacks.failures >= FAILURES_OF_A_STUCK_COMMAND;
        matches!(self.intent, Intent::Submit { .. } | Intent::Resume { .. }) && !is_stuck
    }

    /// For a manifest that it has saved with these settings. Says whether that was at a user's command.
    pub fn carry_out_command(&mut self, decisions: &mut Decisions, saved: &Settings) -> bool {
        match &self.intent {
            Intent::Submit { .. } => decisions.enter_submission(saved),
            // Any other command that is entered ends this job, unless it asks for the same.
            Intent::Resume { patch, .. } => decisions
                .pending()
                .into_iter()
                .for_each(|id| decisions.carry_out(id, (!patch.is_empty()).then_some(saved))),
            Intent::Continue => return false,
        }
        self.is_carried_out = true;
        true
    }

    pub fn has_carried_out_resumption(&self) -> bool {
        self.is_carried_out && matches!(self.intent, Intent::Resume { .. })
    }

    /// Whether the run is going, and the command would change nothing.
    pub fn has_done(&self, intent: &Intent) -> bool {
        let Intent::Resume { patch, recompute: false } = intent else { return false };
        let is_going = matches!(&self.stage, Stage::Active(epoch) if epoch.has_opened());
        is_going && self.settings.as_ref().is_some_and(|own| patch.laid_over(own) == *own)
    }

    /// The run's own with those of its command, once an epoch has found the former.
    pub fn settings(&self) -> Option<&Settings> {
        self.settings.as_ref()
    }

    /// As many of those as it knows by now.
    fn known_settings(&self) -> SettingsPatch {
        self.settings.as_ref().map_or_else(|| self.intent.patch(), SettingsPatch::of)
    }

    /// What it holds of a submission, unless that has been saved.
    pub fn unsaved_bytes(&self) -> Option<u64> {
        Some(self.intent.unsaved_bytes()? + self.model.bytes())
    }

    /// When it last got anywhere and whether it lacks machines, unless it has an epoch under way.
    pub fn hold_up(&self) -> Option<(Duration, bool)> {
        self.stage.members().is_none().then_some((self.setbacks.since, self.setbacks.short_since.is_some()))
    }

    pub fn shunned(&self, now: Duration, roster: &Roster) -> Shunned {
        let copies = self.known_settings().copies.unwrap_or_else(|| Settings::default().copies);
        self.suspects.shunned(now, copies as usize, || roster.alive().len())
    }

    pub fn take_plan(&mut self, plan: Plan) {
        if let Stage::Active(epoch) = &mut self.stage {
            epoch.take_plan(plan);
        }
    }

    pub fn take_model_info(&mut self, info: Result<ModelInfo, StopReason>) {
        self.model.take_info(info);
    }

    /// Whether it has an epoch in which its model may be built or run.
    pub fn is_being_tried(&self) -> bool {
        self.held_since.is_none() && self.stage.epoch().is_some()
    }

    pub fn due_since(&self) -> Option<Duration> {
        self.held_since.or(self.stage.due_since())
    }

    /// In place of [`Self::advance`]. Its epochs build no model, and only make the copies that its pieces lack.
    pub fn hold_back(&mut self, context: &mut JobContext) {
        self.held_since = self.due_since();
        let needs = Needs { their_pieces: true, ..self.needs(context) };
        if let Stage::Recovering(recovery) = &mut self.stage {
            if let Err(end) = recovery.only_copy(context) {
                let has_failed = matches!(end, EpochEnd::Failure(_));
                let rest = if has_failed { timing::REST_AFTER_FAILURE } else { timing::REST_WHILE_SHORT };
                self.stage = Stage::Waiting { until: context.now + rest };
            }
        } else if context.record.entry(self.run()).is_some() {
            self.stage.recover_if_due(self.history, needs, timing::TAKEOVER_GRACE, context);
        }
    }

    pub fn advance(&mut self, context: &mut JobContext) {
        if let Some(until) = self.held_since.take() {
            self.stage = Stage::Waiting { until };
        }
        if self.gives_way(context) {
            context.events.extend(self.stage.epoch().or(self.last_epoch).map(JobEvent::Dismiss));
            return context.events.push(JobEvent::GaveWay);
        }
        self.suspects.note_health(context.roster);
        let result = if self.choose_whom_to_ask(context) { self.step(context) } else { Ok(()) };
        self.may_be_saved |= matches!(&self.stage, Stage::Active(epoch) if epoch.has_sent_a_manifest());
        self.last_epoch = self.stage.epoch().or(self.last_epoch);
        let Err(end) = result else { return };
        let is_at_work = matches!(self.stage, Stage::Active(_));
        self.must_ask_all = !is_at_work || !matches!(end, EpochEnd::Failure(_));
        // What a few machines lack, the others may have.
        if std::mem::take(&mut self.has_asked_few)
            && !is_at_work
            && matches!(end, EpochEnd::Shortage(_) | EpochEnd::Fatal(_))
        {
            return self.stage = Stage::Waiting { until: context.now };
        }
        context.telemetry.note_ending(context.now, self.run(), self.stage.epoch(), end.to_string());
        if self.is_crowded_out(context) {
            context.events.extend(self.stage.epoch().map(JobEvent::Dismiss));
            return context.events.push(JobEvent::CrowdedOut);
        }
        self.follows_failure |=
            matches!(self.stage, Stage::Active(_)) && !matches!(end, EpochEnd::Join(_) | EpochEnd::Leave(_));
        match self.rest_after(end, context) {
            Ok(rest) => self.stage = Stage::Waiting { until: context.now + rest },
            Err(reason) => self.give_up(reason.abridged(), context),
        }
    }

    /// Whether it can now leave its machines to a run of a higher priority, with no command left unanswered.
    fn gives_way(&mut self, context: &mut JobContext) -> bool {
        let Some(why) = context.queue.must_give_way(self.run()).filter(|_| self.intent == Intent::Continue)
        else {
            return false;
        };
        if let Stage::Active(epoch) = &mut self.stage {
            return epoch.give_way(context.now, why);
        }
        // A paused worker outlasts its epoch, and the next takes it over.
        let (run, roster) = (self.run(), context.roster);
        why.needs_memory || !context.queue.machines_of(run).iter().any(|it| roster.is_loading(it, run))
    }

    /// Says whether the job can go on now.
    fn choose_whom_to_ask(&mut self, context: &mut JobContext) -> bool {
        let Stage::Recovering(recovery) = &self.stage else { return true };
        if !recovery.is_ready_to_enrol(context) {
            return true;
        }
        // By now the attempt is in the record too.
        self.model.build_early(recovery.epoch, context);
        let (may_ask_few, is_overtaken) = (self.may_ask_few(context), recovery.is_overtaken(context));
        let is_sizing = may_ask_few && self.is_submission() && self.model.is_being_built();
        if is_overtaken && !is_sizing {
            self.stage = Stage::Waiting { until: self.setbacks.since };
            return false;
        }
        let invitation = if may_ask_few && !is_sizing { self.invite(context) } else { None };
        self.has_asked_few = invitation.is_some();
        match &mut self.stage {
            Stage::Recovering(recovery) if is_sizing => recovery.await_size(),
            Stage::Recovering(recovery) => recovery.invitation = invitation,
            _ => {}
        }
        !is_sizing
    }

    /// Whether all has gone well enough for the record and the heartbeats to tell where the run is, and it may be a small one.
    fn may_ask_few(&self, context: &JobContext) -> bool {
        let is_plain = match (&self.intent, context.record.entry(self.run())) {
            (Intent::Submit { settings, .. }, None) if !self.may_be_saved => {
                let is_alone = !context.record.runs.has_unfinished()
                    && context.record.attempts.iter().all(|it| it.run == self.run());
                let least = settings.machines.unwrap_or(if is_alone { ALL_MACHINES } else { 1 });
                placement::is_on_few(least, settings.copies, context)
            }
            (Intent::Continue, Some(entry)) => entry.standing == Standing::Current,
            _ => false,
        };
        is_plain
            && !self.must_ask_all
            && self.setbacks.failures <= FAILURES_AMONG_FEW
            && self.machines_too_few == 0
    }

    /// Takes the run's turn if that has come, so that the next run finds its machines taken.
    fn invite(&self, context: &mut JobContext) -> Option<Invitation> {
        let (run, entry, pool) = (self.run(), context.record.entry(self.run()), Pool::of(context.roster));
        let settings = self.settings.clone().or_else(|| entry?.settings())?;
        let demand =
            entry.map(|it| it.demand).or_else(|| Some(Demand::of(&self.model.info()?.spec, &settings)))?;
        let allotment = turn(run, demand, &settings, ALL_MACHINES, &pool, context);
        let allotment =
            allotment.map(|it| demand.runs_at_once.map_or(it.max(self.least_allotment), |_| ALL_MACHINES));
        let wanted = allotment.map_or(0, |it| settings.machines.unwrap_or(it));
        if !placement::is_on_few(wanted, settings.copies, context) {
            return None;
        }
        let invitation =
            placement::invite((run, demand, &settings), wanted as usize, self.needs(context), context)?;
        let machines = invitation.working.clone();
        context.events.extend(allotment.map(|_| JobEvent::Started {
            demand,
            settings,
            allotment: wanted,
            machines,
        }));
        Some(invitation)
    }

    fn step(&mut self, context: &mut JobContext) -> Result<(), EpochEnd> {
        let needs = self.needs(context);
        match &mut self.stage {
            Stage::Waiting { .. } => {
                // The last coordinator may only seem lost because it has had no time to speak.
                let is_suspect = attempts::check(context.record, self.run(), context.roster).is_err();
                let is_urgent = self.intent == Intent::Continue && !is_suspect;
                let grace = if is_urgent { timing::TAKEOVER_GRACE } else { timing::LONG_GRACE };
                self.stage.recover_if_due(self.history, needs, grace, context);
                if self.stage.epoch().is_some() {
                    attempts::check(context.record, self.run(), context.roster).map_err(EpochEnd::Fatal)?;
                    context.events.push(JobEvent::Attempt);
                }
            }
            Stage::Recovering(recovery) => {
                let Some(findings) = recovery.advance(context)? else { return Ok(()) };
                let entry = context.record.entry(self.history.run);
                // No other place lays a command's settings over the run's.
                let merged = || Some(self.intent.patch().laid_over(&findings.settings(entry)?));
                self.settings = self.settings.take().or_else(merged);
                self.furthest_found =
                    findings.manifests.iter().map(|it| it.gvt).fold(self.furthest_found, Time::max);
                let goal = match self.intent {
                    Intent::Submit { standing, .. } if entry.is_none() => Goal::Begin(standing),
                    Intent::Resume { recompute: true, .. } => Goal::Recompute,
                    Intent::Resume { .. } => Goal::Resume,
                    _ => Goal::GoOn,
                };
                let base = match findings.choose_base(goal, entry, self.model.info(), context.roster) {
                    Ok(base) => base,
                    Err(end) => return recovery.end(end, context),
                };
                let launch = if base.has_work() {
                    let Some((scenario, info)) =
                        self.model.advance(findings, base.manifest.as_deref(), entry.is_some(), context)?
                    else {
                        recovery.await_model(context);
                        return Ok(());
                    };
                    // A run that a new record has found, and that nobody has stopped, was interrupted if it ever had workers.
                    let is_found = self.intent == Intent::Continue
                        && entry.is_some_and(|it| it.saved.epoch.lineage != findings.epoch.lineage);
                    self.follows_failure |=
                        is_found && self.machines_tried == 0 && findings.machines_planned() > 0;
                    let settings = self.settings.clone().expect("work comes from a command or a manifest");
                    let demand = Demand::of(&info.spec, &settings);
                    let (run, pool) = (self.history.run, Pool::of(context.roster));
                    let planned = findings.machines_planned();
                    if let Intent::Resume { patch, .. } = &self.intent
                        && (context.queue.loses_turn(run, demand, settings.priority)
                            || !patch.is_empty()
                                && context.queue.has_outgrown(run, demand, &settings, planned, &pool))
                    {
                        context.events.push(JobEvent::LostTurn);
                        return Ok(());
                    }
                    let is_to_wait = findings.invitation.as_ref().is_some_and(|it| it.working.is_empty());
                    let allotment =
                        turn(run, demand, &settings, planned, &pool, context).filter(|_| !is_to_wait);
                    self.allotment_tried = match (allotment, demand.runs_at_once) {
                        (Some(allotment), None) => allotment.max(self.least_allotment),
                        _ => ALL_MACHINES,
                    };
                    Some(Launch {
                        turn: if allotment.is_some() { Turn::Started } else { Turn::Queued },
                        allotment: self.allotment_tried,
                        scenario,
                        info,
                        settings,
                        follows_failure: self.follows_failure,
                        slow_failures: self.setbacks.slow_failures,
                    })
                } else {
                    None
                };
                let is_resumed = matches!(self.intent, Intent::Resume { .. });

                (self.machines_tried, self.had_idle_machines) = (findings.able_to_work(), false);
                self.planned_at = context.now;
                let resumed_with = self.settings.as_ref().filter(|_| is_resumed);
                let unproved = base.unproved_end_of(entry).filter(|_| self.intent == Intent::Continue);
                let plan = match plan_epoch(findings, base, launch, resumed_with, context) {
                    Ok(plan) => plan,
                    Err(_) if let Some(last) = unproved => {
                        if recovery.prove_end(last, context)? {
                            context.events.extend([JobEvent::Dismiss(recovery.epoch), JobEvent::Done]);
                        }
                        return Ok(());
                    }
                    Err(end) => return recovery.end(end, context),
                };
                findings.check_for_a_host(context)?;
                let started = plan.started();
                if let Some(JobEvent::Started { machines, .. }) = &started {
                    self.had_idle_machines = machines.len() < self.machines_tried;
                }
                context.events.extend(started);
                self.follows_failure = false;
                self.stage = Stage::Active(Epoch::begin(plan, context));
            }
            Stage::Active(epoch) => {
                if let Some(gvt) =
                    brought_checkpoint(self.history, epoch, context).filter(|&it| it > self.furthest_found)
                {
                    self.furthest_found = gvt;
                    return Err(EpochEnd::Leave("a further checkpoint has been brought in".into()));
                }
                let is_loading = |it| context.roster.is_loading(it, self.history.run);
                if context.is_review_due
                    && epoch.has_opened()
                    && epoch.members.tree.members.iter().any(is_loading)
                {
                    context.events.push(JobEvent::Cleared);
                    // There may be no cut for hours, and the worker can outlive the epoch.
                    epoch.members.drain(context).filter(|_| epoch.is_loading()).map_or(Ok(()), Err)?;
                }
                let Some(saved) = epoch.advance(context)? else { return Ok(()) };
                if saved.id.sequence == 0 {
                    let was_new = matches!(
                        std::mem::replace(&mut self.intent, Intent::Continue),
                        Intent::Submit { .. }
                    );
                    self.model.note_saved();
                    context.events.push(JobEvent::Opened(if was_new {
                        Kind::Submission
                    } else {
                        Kind::Resumption
                    }));
                }
                if saved.id.sequence > 0 || saved.is_final() {
                    self.setbacks = Setbacks::none(context.now);
                    self.suspects.note_checkpoint(context.now, |machine| epoch.members.is_working(machine));
                    context.events.push(JobEvent::Advanced);
                    let lacked = context.queue.without_room_since.get(&saved.run());
                    let has_room = lacked.is_some_and(|&(_, too_few)| self.machines_tried > too_few)
                        || context.now >= self.planned_at + timing::STANDING_ASIDE;
                    context.events.extend(has_room.then_some(JobEvent::LacksRoomSince(None)));
                }
                let is_queued = context.queue.turn(saved.run()) == Turn::Queued;
                context.events.extend((saved.is_final() || is_queued).then_some(JobEvent::Done));
            }
        }
        Ok(())
    }

    fn needs(&self, context: &JobContext) -> Needs {
        let recorded = || context.record.entry(self.run()).map(|entry| entry.demand.copies);
        let known = self.known_settings();
        let copies = known.copies.or_else(recorded).unwrap_or_else(|| Settings::default().copies) as usize;
        let least_members = copies.max(self.machines_too_few + 1);
        let most_working = known.machines.flatten().unwrap_or(self.allotment_tried) as usize;
        Needs { least_members, most_working, copies, their_pieces: self.setbacks.short_since.is_some() }
    }

    fn patience(&self, context: &JobContext) -> Duration {
        self.known_settings()
            .patience
            .unwrap_or_else(|| patience_of(self.run(), context.record, context.roster))
    }

    /// Whether it keeps failing for want of memory that other runs share. Something else may have taken what was reserved.
    fn is_crowded_out(&self, context: &JobContext) -> bool {
        let troubles = self.stage.epoch().into_iter().flat_map(|epoch| context.roster.troubles_in(epoch));
        let mut full = troubles.filter(|(_, trouble)| trouble.source == TroubleSource::Memory);
        let has_tried = self.intent == Intent::Continue && self.setbacks.failures >= FAILURES_IN_A_CROWD;
        has_tried && full.any(|(machine, _)| context.queue.is_shared(machine, self.run()))
    }

    /// How long to wait before the next epoch, or why there is to be none.
    fn rest_after(&mut self, end: EpochEnd, context: &mut JobContext) -> Result<Duration, StopReason> {
        let (now, patience, setbacks) = (context.now, self.patience(context), &mut self.setbacks);
        if !matches!(end, EpochEnd::Shortage(_)) {
            setbacks.short_since = None;
            // The machines that it lacked have come, so another absence is waited for afresh.
            let lacked = context.queue.without_room_since.get(&self.history.run);
            let had_room = lacked.is_some_and(|&(_, too_few)| self.machines_tried > too_few);
            context.events.extend(had_room.then_some(JobEvent::LacksRoomSince(None)));
        }
        match end {
            EpochEnd::Join(_) | EpochEnd::Leave(_) => Ok(Duration::ZERO),
            EpochEnd::Failure(last) => self.rest_after_failure(last, context),
            // The run may have to overlap with others, but a stop would need a user to undo it.
            EpochEnd::Shortage(StopReason::NoRoom(_))
                if (self.allotment_tried as usize) < self.machines_tried =>
            {
                self.least_allotment = 2 * self.allotment_tried;
                Ok(Duration::ZERO)
            }
            // Only a machine that is missing, sick, or back but not yet enrolled could bring the room.
            EpochEnd::Shortage(reason @ StopReason::NoRoom(_))
                if self.machines_tried == context.roster.known().count() =>
            {
                Err(reason)
            }
            // Nothing is lost by refusing a new run, and its client need not wait for disks that only the user can free.
            // But a machine that is absent may bring the room.
            EpochEnd::Shortage(reason @ StopReason::DisksFull { .. })
                if context.record.entry(self.history.run).is_none()
                    && self.stage.has_found_all(context.roster) =>
            {
                Err(reason)
            }
            EpochEnd::Shortage(reason) => {
                // A command gets its answer in any case.
                let awaits =
                    context.awaits_holders(self.history.run, &reason) && self.intent == Intent::Continue;
                let lacks_room = matches!(reason, StopReason::NoRoom(_));
                let (earlier, too_few) =
                    context.queue.without_room_since.get(&self.history.run).copied().unzip();
                // What goes missing while a run lacks room is waited for afresh.
                let lacked_room = std::mem::replace(&mut setbacks.lacks_room, lacks_room);
                setbacks.short_since.take_if(|_| lacked_room && !lacks_room);
                setbacks.short_since =
                    setbacks.short_since.into_iter().chain(earlier.filter(|_| lacks_room)).min();
                if lacks_room && !self.had_idle_machines {
                    // The run's patience is not used up while it takes shunned machines back, one by one.
                    let is_new = self.machines_tried > self.machines_too_few;
                    setbacks.short_since.take_if(|_| is_new && !context.shunned.is_empty());
                    self.machines_too_few = self.machines_too_few.max(self.machines_tried);
                }
                let since = *setbacks.short_since.get_or_insert(now);
                let too_few = self.machines_tried.max(too_few.unwrap_or(0));
                context.events.extend(lacks_room.then_some(JobEvent::LacksRoomSince(Some((since, too_few)))));
                let may_wait = self.stage.bears_shortage(since + patience, context);
                if now >= since + timing::STANDING_ASIDE && self.is_in_the_way(&reason, context) {
                    // A run does not lose its turn for what only its command lacks.
                    if context.record.entry(self.run()).is_some_and(|it| {
                        it.outcome == Outcome::Running && self.fails_only_its_command(&reason, it)
                    }) {
                        return Err(reason);
                    }
                    context.events.push(JobEvent::StandAside);
                }
                (may_wait || awaits).then_some(timing::REST_WHILE_SHORT).ok_or(reason)
            }
            EpochEnd::Fatal(reason) => Err(reason),
        }
    }

    /// Whether a queued run may not lack the same.
    fn is_in_the_way(&self, lack: &StopReason, context: &JobContext) -> bool {
        let most_copies = match *lack {
            StopReason::TooFewMachines { present, .. } | StopReason::DisksFull { present, .. } => present,
            _ => u32::MAX,
        };
        context
            .queue
            .kept_waiting_by(self.run(), context.record)
            .any(|rival| rival.demand.copies <= most_copies)
    }

    /// Gives up only for failures that may be the run's own, or that a machine which it needs keeps causing.
    fn rest_after_failure(&mut self, last: String, context: &mut JobContext) -> Result<Duration, StopReason> {
        // A sick member says nothing of the timeouts or the links.
        if self.stage.members().is_none_or(|it| it.sickness(context).is_none()) {
            context.events.push(JobEvent::Failed);
        }
        let (now, patience, roster) = (context.now, self.patience(context), context.roster);
        let mut troubles = Vec::new();
        for (machine, trouble) in self.stage.epoch().into_iter().flat_map(|epoch| roster.troubles_in(epoch)) {
            if trouble.source == TroubleSource::Input {
                return Err(StopReason::ModelFault(trouble.reason.clone()));
            }
            troubles.push((machine, &trouble.source));
        }
        let members = self.stage.members();
        self.suspects.note_health(roster);
        self.suspects.note_failure(&troubles, |machine| members.is_some_and(|it| it.is_working(machine)));
        self.suspects.note_health(roster);
        let may_lack_room =
            (self.allotment_tried as usize) < self.machines_tried && self.suspects.take_deaths();
        if may_lack_room {
            self.least_allotment = 2 * self.allotment_tried;
        }
        let blamed = roster.detector.lost_since(self.setbacks.since)
            + self.shunned(now, roster).len().min(MOST_EXCUSES);
        // Failures that a machine caused say nothing of the run's chances once that machine is well.
        let dying = roster.alive().iter().filter(|(_, it)| it.ailment == Some(Ailment::WorkersDie)).count();
        let setbacks = &mut self.setbacks;
        let has_lost_workers = troubles.iter().any(|(_, source)| **source == TroubleSource::WorkerDeath);
        if setbacks.note_dying(dying, has_lost_workers) || may_lack_room || blamed > setbacks.machines_blamed
        {
            setbacks.bursts = 0;
        }
        setbacks.machines_blamed = blamed.max(setbacks.machines_blamed);
        setbacks.failures += 1;
        if now >= setbacks.burst_ends {
            (setbacks.bursts, setbacks.burst_ends) = (setbacks.bursts + 1, now + timing::BURST);
        }
        let may_be_slow = matches!(&self.stage, Stage::Active(epoch) if epoch.may_have_timed_out(now));
        setbacks.slow_failures += u32::from(may_be_slow);
        if setbacks.bursts >= MOST_FAILURES && now >= setbacks.since + 2 * patience {
            return Err(StopReason::RepeatedFailures { last, absent: roster.absent() });
        }
        let unexplained =
            setbacks.failures.saturating_sub(1 + roster.detector.lapses.losses_since(setbacks.since));
        Ok(timing::REST_AFTER_FAILURE * unexplained.min(MOST_FAILURES))
    }

    /// For the commands that wait for a job which ends early.
    pub fn refusal(&self, reason: StopReason, record: &Record) -> Refusal {
        if self.may_be_saved && record.entry(self.run()).is_none() {
            Refusal::Unconfirmed(reason)
        } else {
            Refusal::Stopped(reason)
        }
    }

    /// Whether the run may lack nothing but what settings need that it has never had. It then stays as it was, with its own.
    fn fails_only_its_command(&self, reason: &StopReason, entry: &Entry) -> bool {
        let is_for_new_settings = match *reason {
            StopReason::TooFewMachines { present, .. } | StopReason::DisksFull { present, .. } => {
                present >= entry.demand.copies
            }
            StopReason::NoRoom(_) => self.settings != entry.settings(),
            _ => false,
        };
        let is_pending = matches!(self.intent, Intent::Resume { .. }) && !self.is_carried_out;
        let is_impatient = self.intent.patch().patience.is_some_and(|it| Some(it) < entry.patience());
        is_pending
            && match entry.outcome {
                Outcome::Running => is_for_new_settings || is_impatient,
                Outcome::Stopped { reason: StopReason::Cancelled(_) } => is_for_new_settings,
                _ => false,
            }
    }

    fn give_up(&self, reason: StopReason, context: &mut JobContext) {
        context.events.extend(self.last_epoch.filter(|_| !self.may_be_saved).map(JobEvent::Discard));
        context.events.extend(self.stage.epoch().map(JobEvent::Dismiss));
        let epoch = context.record.epoch;
        let entry = context.record.entry(self.run());
        if context.awaits_holders(self.run(), &reason)
            || entry.is_some_and(|entry| self.fails_only_its_command(&reason, entry))
        {
            return context.events.push(JobEvent::GaveUp(Refusal::Stopped(reason)));
        }
        let stopped = entry.map(|entry| entry.after_stopping(reason.clone()));
        if stopped.as_ref().is_none_or(|entry| entry.outcome != Outcome::Finished) {
            context.outbox.push(Effect::Stopping { run: self.run(), reason: reason.clone() });
        }
        let settled = entry.map(|it| it.settled_with(CheckpointId { epoch, sequence: u32::MAX }));
        context
            .events
            .extend(stopped.zip(settled).map(|(it, settled)| JobEvent::Stopped(Entry { settled, ..it })));
        // A submission that has an entry has been carried out, whatever has become of the run since.
        let is_saved = self.is_submission() && context.record.entry(self.run()).is_some();
        context.events.extend(is_saved.then_some(JobEvent::Opened(Kind::Submission)));
        context.events.push(JobEvent::GaveUp(match reason {
            StopReason::BadScenario(problem) if self.is_submission() => Refusal::BadInput(problem),
            reason => self.refusal(reason, context.record),
        }));
    }
}

/// The allotment of a run that has started, or may. `planned` is what its manifest says.
fn turn(
    run: RunId,
    demand: Demand,
    settings: &Settings,
    planned: u32,
    pool: &Pool,
    context: &JobContext,
) -> Option<u32> {
    context.queue.allotment_of(run, planned, pool).or_else(|| {
        let offer = context.queue.offer(run, demand, settings, context.record, pool);
        if let Offer::Allotment(allotment) = offer { Some(allotment) } else { None }
    })
}

/// The time of a checkpoint that a member has from another record, as by adoption, and that the run has yet to reach.
fn brought_checkpoint(history: HistoryId, epoch: &Epoch, context: &JobContext) -> Option<Time> {
    let entry = context.record.entry(history.run);
    let entry = entry
        .filter(|it| context.is_review_due && it.standing == Standing::CatchingUp && epoch.has_opened())?;
    let members =
        context.roster.holdings(history.run).filter(|(it, ..)| epoch.members.tree.rank(it).is_some());
    let manifests = members.filter_map(|(.., held)| held).flat_map(|it| &it.manifests).map(|it| &it.summary);
    let brought =
        manifests.filter(|it| it.history == history && it.id.epoch.lineage != context.record.lineage());
    brought.map(|it| it.gvt).max().filter(|&gvt| gvt > entry.gvt)
}

/// For when no manifest is at hand. The roster remembers those of the machines that have gone.
pub fn patience_of(run: RunId, record: &Record, roster: &Roster) -> Duration {
    let told = || roster.manifests(run).max_by_key(|it| it.id).map(|it| it.patience);
    record
        .entry(run)
        .and_then(Entry::patience)
        .or_else(told)
        .map_or(Settings::default().patience, |it| it.min(Settings::LONGEST_INTERVAL))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_fault_that_follows_a_cure_is_given_its_own_tries_once() {
        let mut setbacks = Setbacks { bursts: MOST_FAILURES, ..Setbacks::none(Duration::ZERO) };
        let failures = [(4, true), (4, false), (4, true), (4, false), (3, true)];
        let are_cures =
            failures.map(|(dying, has_lost_workers)| setbacks.note_dying(dying, has_lost_workers));
        assert_eq!(are_cures, [false, true, false, false, true]);
    }
}
