//! One run in the coordinator's hands, through as many epochs as it takes.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::{Address, CheckpointId, Outcome, RunId, Settings};
use tidewarp_model::{Scenario, Time};

use super::Desk;
use super::epoch::Epoch;
use super::gathering::Recovery;
use super::restatement::restate;
use crate::agent::ModelInfo;
use crate::{Broadcast, Entry, Refusal, ToAgent, ToCoordinator};

/// The run stops after this many epochs in a row have saved nothing, if they have also used up its patience twice.
const MOST_FAILURES: u32 = 10;
const REST_AFTER_FAILURE: Duration = Duration::from_millis(100);
const REST_WHILE_LACKING: Duration = Duration::from_secs(1);

/// What a client has asked for that is not yet in a published manifest.
#[derive(Clone, PartialEq)]
pub struct Intent {
    pub submission: Option<Scenario>,
    pub settings: Option<Settings>,
    pub resume: bool,
    pub recompute: bool,
}

impl Intent {
    pub const NONE: Self = Self { submission: None, settings: None, resume: false, recompute: false };
}

/// Why an epoch ends early.
#[derive(Clone)]
pub enum Setback {
    /// Something failed, and another epoch may do better.
    Trouble(String),
    /// Nothing failed, but machines want to join.
    Regroup(String),
    /// There are too few machines. More may come.
    Lacking(String),
    /// Saved pieces have no copy within reach. Their holders may return.
    Missing(String),
    /// Machines that are missing may have published more than anyone here knows, so not even a stop is recorded.
    Doubt(String),
    /// No epoch could do better.
    Fatal(String),
}

/// The newest checkpoint that the job has seen, and what the run's outcome was taken to be.
pub struct Base {
    pub id: CheckpointId,
    pub gvt: Time,
    pub outcome: Outcome,
    /// Whether enough machines have its manifest for it to be published as it is.
    pub is_saved: bool,
}

#[expect(clippy::large_enum_variant, reason = "there is only one")]
enum Stage {
    Resting {
        until: Duration,
    },
    /// Waiting for the register to hold the epoch, which fences off every earlier coordinator.
    Claiming,
    Recovery(Recovery),
    Running(Epoch),
}

pub struct Job {
    pub run: RunId,
    pub intent: Intent,
    stage: Stage,
    epoch: u64,
    /// The machines that the epoch depends on, and which process each was.
    members: BTreeMap<Address, u64>,
    base: Option<Base>,
    settings: Settings,
    /// Kept from one epoch to the next, since building a model may be slow.
    model: Option<(Scenario, ModelInfo)>,
    interruption: Option<String>,
    progress_at: Duration,
    /// Epochs since then that may have failed only because a worker was slow.
    slow_failures: u32,
    lacking_since: Option<Duration>,
    is_fresh_start: bool,
    has_new_checkpoint: bool,
    is_in_haste: bool,
    is_recovering: bool,
}

impl Job {
    pub fn new(now: Duration, run: RunId, intent: Intent) -> Self {
        Self {
            run,
            settings: intent.settings.clone().unwrap_or_default(),
            is_recovering: intent == Intent::NONE,
            intent,
            stage: Stage::Resting { until: now },
            epoch: 0,
            members: BTreeMap::new(),
            base: None,
            model: None,
            interruption: None,
            progress_at: now,
            slow_failures: 0,
            lacking_since: None,
            is_fresh_start: false,
            has_new_checkpoint: false,
            is_in_haste: false,
        }
    }

    /// A live run is waiting for it, so it does not wait for missing machines.
    pub fn in_haste(now: Duration, run: RunId) -> Self {
        Self { is_in_haste: true, ..Self::new(now, run, Intent::NONE) }
    }

    /// Whether it has saved one since the last call.
    pub fn take_checkpoint(&mut self) -> bool {
        std::mem::take(&mut self.has_new_checkpoint)
    }

    pub fn already_does(&self, intent: &Intent) -> bool {
        let is_running = self.base.as_ref().is_some_and(|base| base.outcome == Outcome::Running);
        let changes_nothing =
            !intent.recompute && intent.settings.as_ref().is_none_or(|new| *new == self.settings);
        self.intent == *intent || (is_running && changes_nothing)
    }

    /// Whether it has begun to take inventory of the run's pieces since the last call.
    pub fn take_fresh_start(&mut self) -> bool {
        std::mem::take(&mut self.is_fresh_start)
    }

    pub fn has_member(&self, machine: &Address) -> bool {
        self.members.contains_key(machine)
    }

    pub fn interrupt(&mut self, reason: String) {
        self.interruption.get_or_insert(reason);
    }

    pub fn next_poll(&self) -> Option<Duration> {
        if let Stage::Running(epoch) = &self.stage { epoch.next_poll() } else { None }
    }

    pub fn receive(&mut self, now: Duration, from: &Address, epoch: u64, body: ToCoordinator) {
        match &mut self.stage {
            Stage::Recovery(gathering) if epoch == self.epoch => gathering.receive(from, body),
            Stage::Running(running) if epoch == self.epoch => running.receive(now, from, body),
            _ => {}
        }
    }

    pub fn take_probe(&mut self, from: &Address, probe: u64, unreachable: Vec<Address>) {
        match &mut self.stage {
            Stage::Recovery(gathering) => gathering.take_probe(from, probe, unreachable),
            Stage::Running(epoch) => epoch.take_probe(from, probe, &unreachable),
            _ => {}
        }
    }

    pub fn take_survey(&mut self, epoch: u64, survey: Result<ModelInfo, String>) {
        match &mut self.stage {
            Stage::Recovery(gathering) if epoch == self.epoch => gathering.take_survey(survey),
            _ => {}
        }
    }

    /// Gives the answer for waiting clients if the job is over.
    pub(super) fn advance(&mut self, is_review_due: bool, desk: &mut Desk) -> Option<Result<(), Refusal>> {
        let setback = match self.step(is_review_due, desk) {
            Ok(is_done) => return is_done.then_some(Ok(())),
            Err(setback) => setback,
        };
        let now = desk.now;
        let is_wanted =
            self.intent != Intent::NONE || self.outcome(desk).is_none_or(|is| is == Outcome::Running);
        let (reason, rest) = match &setback {
            Setback::Regroup(reason) => (reason, Some(Duration::ZERO)),
            Setback::Trouble(reason) => {
                desk.roster.failures += 1;
                let may_be_slow =
                    matches!(&self.stage, Stage::Running(epoch) if epoch.may_have_timed_out(now));
                self.slow_failures += u32::from(may_be_slow);
                let failures = desk.roster.failures;
                let is_hopeless =
                    failures >= MOST_FAILURES && now >= self.progress_at + 2 * self.settings.patience;
                (reason, (!is_hopeless).then(|| REST_AFTER_FAILURE * (failures - 1).min(MOST_FAILURES)))
            }
            Setback::Lacking(reason) if !is_wanted => (reason, None),
            Setback::Lacking(reason) | Setback::Missing(reason) | Setback::Doubt(reason) => {
                desk.roster.consider_making_way(now, desk.record);
                let may_wait = now < *self.lacking_since.get_or_insert(now) + self.settings.patience;
                (reason, (may_wait && !self.is_in_haste).then_some(REST_WHILE_LACKING))
            }
            Setback::Fatal(reason) => (reason, None),
        };
        desk.telemetry.note(now, self.run, format!("epoch {} ended: {reason}", self.epoch));
        let Some(rest) = rest else { return Some(Err(self.stop(setback, desk))) };
        self.is_recovering |=
            !matches!(setback, Setback::Regroup(_)) && matches!(self.stage, Stage::Running(_));
        self.members.clear();
        self.stage = Stage::Resting { until: (now + rest).max(desk.roster.making_way_until) };
        None
    }

    /// Gives the run up, and records why.
    pub(super) fn stop(&mut self, setback: Setback, desk: &mut Desk) -> Refusal {
        for (machine, _) in desk.roster.alive() {
            desk.outbox.tell(machine, self.epoch, ToAgent::Broadcast(Broadcast::Dismiss));
        }
        desk.roster.failures = 0;
        let absent = desk.roster.absent().join(", ");
        let absent = if absent.is_empty() { absent } else { format!("; machines missing: {absent}") };
        let reason = match &setback {
            Setback::Trouble(reason) => {
                format!("the run failed again and again, last because {reason}{absent}")
            }
            Setback::Lacking(reason) | Setback::Missing(reason) => format!("{reason}{absent}"),
            Setback::Fatal(reason) | Setback::Regroup(reason) | Setback::Doubt(reason) => reason.clone(),
        };
        let outcome = match self.outcome(desk) {
            Some(Outcome::Finished) if !matches!(setback, Setback::Missing(_)) => Outcome::Finished,
            Some(stopped @ Outcome::Stopped { .. }) if !self.intent.resume => stopped,
            _ => {
                tracing::error!(run = %self.run, "giving up: {reason}");
                Outcome::Stopped { reason: reason.clone() }
            }
        };
        self.record_outcome(outcome, desk);
        match setback {
            Setback::Fatal(_) if self.intent.submission.is_some() && self.model.is_none() => {
                Refusal::BadInput(reason)
            }
            _ => Refusal::Stopped(reason),
        }
    }

    fn record_outcome(&self, outcome: Outcome, desk: &mut Desk) {
        let old = desk.record.entry(self.run);
        let found = self.publishable_base(desk).map(|base| (base.id, base.gvt));
        let Some((manifest, gvt)) = found.max(old.map(|old| (old.manifest, old.gvt))) else { return };
        let settled = match (&self.base, old) {
            // The job has not read the disks, so it cannot say that what is on them is superseded.
            (None, Some(old)) => old.settled,
            _ => CheckpointId { epoch: self.epoch, sequence: u32::MAX },
        };
        desk.record.enter(Entry { run: self.run, outcome, gvt, manifest, settled });
    }

    /// A base that is newer than the record may have been published through an etcd that is gone. If the record
    /// has no entry at all, it must be taken to have been.
    fn publishable_base(&self, desk: &Desk) -> Option<&Base> {
        let entry = desk.record.entry(self.run);
        self.base.as_ref().filter(|base| entry.is_none_or(|entry| base.is_saved && base.gvt >= entry.gvt))
    }

    fn outcome(&self, desk: &Desk) -> Option<Outcome> {
        let recorded = desk.record.entry(self.run).map(|entry| &entry.outcome);
        let finished = recorded.filter(|&outcome| *outcome == Outcome::Finished);
        finished.or(self.publishable_base(desk).map(|base| &base.outcome)).or(recorded).cloned()
    }

    /// Says whether the job is done.
    fn step(&mut self, is_review_due: bool, desk: &mut Desk) -> Result<bool, Setback> {
        if let Some(reason) = self.interruption.take().filter(|_| !self.members.is_empty()) {
            return Err(Setback::Trouble(reason));
        }
        if is_review_due {
            self.review_members(desk)?;
        }
        match &mut self.stage {
            Stage::Resting { until } => {
                let is_ready = match (desk.record.entry(self.run), &self.intent.submission) {
                    (Some(_), _) => desk.roster.is_complete(desk.now, self.intent.resume),
                    (None, Some(_)) => desk.roster.is_complete(desk.now, true),
                    (None, None) => desk.roster.has_settled(desk.now),
                };
                if desk.now >= *until && is_ready {
                    self.epoch = desk.record.epoch.max(desk.roster.highest_epoch()) + 1;
                    desk.record.epoch = self.epoch;
                    self.stage = Stage::Claiming;
                }
            }
            Stage::Claiming if desk.recorded.epoch == self.epoch => {
                self.is_fresh_start = true;
                self.stage = Stage::Recovery(Recovery::new(self.epoch, self.run, self.model.clone(), desk));
            }
            Stage::Claiming => {}
            Stage::Recovery(gathering) => {
                let Some(gathered) = gathering.advance(&self.intent, desk)? else { return Ok(false) };
                if let Some(doubt) = gathered.doubt(&self.intent, desk) {
                    (self.base, desk.record.doubt) = (None, Some(doubt.clone()));
                    return Err(Setback::Doubt(doubt.to_string()));
                }
                self.model = gathered.model.clone().ok();
                self.base = gathered.base(&self.intent, desk.record);
                let saved_settings = gathered.manifest.as_ref().map(|manifest| manifest.settings.clone());
                self.settings = self.intent.settings.clone().or(saved_settings).unwrap_or_default();
                let outcome = self.base.as_ref().map_or(Outcome::Running, |base| base.outcome.clone());
                self.members = gathered.incarnations();
                let restatement =
                    restate(gathered, outcome, self.settings.clone(), self.intent.recompute, desk)?;
                self.lacking_since = None;
                let is_recovery = std::mem::take(&mut self.is_recovering);
                self.stage = Stage::Running(Epoch::begin(restatement, is_recovery, self.slow_failures, desk));
            }
            Stage::Running(epoch) => {
                if let Some(manifest) = epoch.advance(is_review_due, desk)? {
                    self.intent = Intent::NONE;
                    self.base = Some(Base {
                        id: manifest.id,
                        gvt: manifest.gvt,
                        outcome: manifest.outcome.clone(),
                        is_saved: true,
                    });
                    let is_done = manifest.outcome != Outcome::Running;
                    if manifest.id.sequence > 0 || is_done {
                        (self.progress_at, self.slow_failures, desk.roster.failures) = (desk.now, 0, 0);
                    }
                    self.has_new_checkpoint |= manifest.id.sequence > 0;
                    self.is_in_haste = false;
                    return Ok(is_done);
                }
            }
        }
        Ok(false)
    }

    fn review_members(&self, desk: &Desk) -> Result<(), Setback> {
        if !self.members.is_empty() && desk.roster.highest_epoch() > self.epoch {
            return Err(Setback::Trouble("a machine has been in a later epoch".into()));
        }
        for (machine, &incarnation) in &self.members {
            return Err(Setback::Trouble(match desk.roster.hello(machine) {
                None => format!("{machine} fell silent"),
                Some(hello) if hello.incarnation != incarnation => format!("{machine} restarted"),
                Some(hello) => match hello.trouble.as_ref().filter(|_| hello.epoch == self.epoch) {
                    Some(trouble) => format!("on {machine}, {trouble}"),
                    None => continue,
                },
            }));
        }
        Ok(())
    }
}
