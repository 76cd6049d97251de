//! Carries out what clients ask. A command that would undo one which its client had not seen is refused.

use std::time::Duration;

use serde::Serialize;
use tidewarp_catalog::{CommandId, Decisions, Entry, Item, MOST_COMMANDS, Standing, Ticket};
use tidewarp_checkpoint::{CheckpointId, HistoryId, Outcome, RunId, Settings, SettingsPatch, StopReason};
use tidewarp_messages::{Command, Refusal};

use super::confirmation::Kind;
use super::job::{Intent, Job};
use super::{Coordinator, attempts, submissions};
use crate::outbox::Outbox;
use crate::{Census, Effect, NoAnswer};

/// A power cut that kills one disk in a hundred costs so many machines some results about one time in fifty: see `journal/groups.md`.
const MOST_MACHINES_FOR_TWO_COPIES: usize = 200;

enum Accepted {
    /// It is done once the disks show what the record says.
    AwaitsDisks(Kind),
    /// The same, once the run's job has saved its opening manifest.
    AwaitsJob,
}

/// What a resumption's id is made from, besides its ticket.
#[derive(Serialize)]
struct Resumption<'a> {
    #[serde(with = "tidewarp_format::tolerant")]
    patch: &'a SettingsPatch,
    recompute: bool,
}

impl Coordinator {
    pub fn command(&mut self, now: Duration, request: u64, command: Command, outbox: &mut Outbox) {
        self.read_clock(now);
        let (run, accepted) = match command {
            _ if !self.record.has_room() => return self.answers.push((0, request, Err(submissions::busy()))),
            Command::Resume { run, .. } | Command::Submit { history: HistoryId { run, .. }, .. }
                if !self.record.has_room_to_note(run) =>
            {
                let reason = "the cluster's record is full until a run that is at work ends".into();
                return self.answers.push((0, request, Err(Refusal::NotYet(reason))));
            }
            _ if self.record.census == Census::NotTaken || !self.replication.is_whole => {
                return self.answers.push((
                    0,
                    request,
                    Err(Refusal::NotYet(NoAnswer::CensusUnderWay.to_string())),
                ));
            }
            Command::Retire(machines) => {
                let result = self.retire(&machines);
                return self.answer(request, result);
            }
            Command::Submit { history, scenario, mut settings, leaves_copies, first_tried_under, after } => {
                if leaves_copies && self.roster.known().count() > MOST_MACHINES_FOR_TWO_COPIES {
                    settings.copies = settings.copies.max(3);
                }
                let is_first_life = match first_tried_under {
                    Some(lineage) => lineage == self.record.lineage(),
                    // It may be a repeat too, of a run that only an unheard host has.
                    None => {
                        !matches!(&self.record.census, Census::Incomplete { unheard } if !unheard.is_empty())
                    }
                };
                let standing = if is_first_life { Standing::Current } else { Standing::CatchingUp };
                let accepted =
                    self.submit(now, history, after, Intent::Submit { scenario, settings, standing });
                (history.run, accepted.inspect(|_| self.remind_of_submission(history, after)))
            }
            Command::Resume { run, settings: patch, recompute, dead, after } => {
                dead.iter().for_each(|machine| self.write_off(machine));
                let id = after.id_for(&Resumption { patch: &patch, recompute });
                let accepted = self.resume(now, run, (after, id), Intent::Resume { patch, recompute });
                let accepted = accepted.inspect(|_| self.claim_precedence(run, after));
                (run, accepted.inspect(|_| self.remind(run, id)))
            }
            Command::Remind { run, after } => {
                let accepted = self.known(run).map(|_| Accepted::AwaitsDisks(Kind::Reminder));
                (run, accepted.inspect(|_| self.remind(run, after.id_for(&run))))
            }
            Command::Cancel { run, reason, after } => (run, self.cancel(run, after, &reason, outbox)),
            Command::Delete { run, after } => {
                (run, self.delete(run, after).map(|()| Accepted::AwaitsDisks(Kind::Deletion)))
            }
            Command::AdoptDeletion(witness) => (
                witness.history.run,
                self.adopt_deletion(witness).map(|()| Accepted::AwaitsDisks(Kind::Deletion)),
            ),
        };
        match accepted {
            Ok(Accepted::AwaitsJob) => self.await_job(run, request),
            Ok(Accepted::AwaitsDisks(kind)) => self.await_disks(now, request, run, kind),
            Err(refusal) => self.refuse(request, refusal),
        }
    }

    pub(super) fn known(&self, run: RunId) -> Result<&Entry, Refusal> {
        self.record.entry(run).ok_or_else(|| match self.record.explain_absence() {
            _ if self.record.runs.is_deleted(run) => Refusal::Deleted(run),
            _ if self.is_unreadable(run) => Refusal::OtherFormat(run),
            NoAnswer::UnknownRun => Refusal::UnknownRun(run),
            unsure => Refusal::NotYet(unsure.to_string()),
        })
    }

    /// A command that is accepted leaves its mark even if it changes nothing, since it shows that the run is still wanted.
    fn remind(&mut self, run: RunId, id: CommandId) {
        let Some(mut entry) = self.record.entry(run).cloned() else { return };
        if entry.decisions.enter_reminder(id) {
            self.record.amend(entry);
        }
    }

    /// A machine that is unheard may have a cancel which the resumption's client could not see, though it came first.
    fn claim_precedence(&mut self, run: RunId, after: Ticket) {
        let is_due = self.record.census != Census::Complete && after.was_read_under(self.record.lineage());
        let entry = self.record.entry(run).filter(|it| is_due && it.outcome != Outcome::Finished);
        if let Some(mut entry) = entry.cloned()
            && entry.decisions.enter_precedence(self.record.date())
        {
            self.record.amend(entry);
        }
    }

    /// Tries that have no ticket share one until one of them succeeds, or each would give a slow disk more to write first.
    fn remind_of_submission(&mut self, history: HistoryId, after: Option<Ticket>) {
        if self.record.entry(history.run).is_some() {
            let fresh = Ticket(self.record.date().0);
            let ticket = after.unwrap_or_else(|| *self.repeats.entry(history.run).or_insert(fresh));
            self.remind(history.run, ticket.id_for(&history));
        }
    }

    fn is_unreadable(&self, run: RunId) -> bool {
        self.roster.holdings(run).any(|(.., held)| held.is_some_and(|it| it.is_unreadable))
    }

    fn submit(
        &mut self,
        now: Duration,
        history: HistoryId,
        after: Option<Ticket>,
        intent: Intent,
    ) -> Result<Accepted, Refusal> {
        let run = history.run;
        after.into_iter().for_each(|after| self.lift_call_off(run, after));
        if let Some(Item::CalledOff(_, decisions)) = self.record.runs.get(run)
            && let Some(words) = decisions.cancel()
        {
            let may_be_saved = attempts::unconfirmed(&self.record).contains(&run);
            let refusal = if may_be_saved { Refusal::Unconfirmed } else { Refusal::Stopped };
            return Err(refusal(StopReason::Cancelled(words.into())));
        }
        match (self.record.entry(run), self.jobs.get(&run)) {
            _ if self.record.runs.is_deleted(run) => Err(Refusal::Deleted(run)),
            (Some(entry), _) if entry.history != history => Err(Refusal::OtherScenario(run)),
            (Some(_), _) => Ok(Accepted::AwaitsDisks(Kind::Submission)),
            (None, Some(job)) if job.history != history => Err(Refusal::OtherScenario(run)),
            (None, _) if self.is_unreadable(run) => Err(Refusal::OtherFormat(run)),
            (None, None) => {
                let has_room = self.make_room_for_submission(now, intent.unsaved_bytes());
                if has_room { self.start(now, history, intent) } else { Err(submissions::busy()) }
            }
            (None, Some(_)) => self.start(now, history, intent),
        }
    }

    /// For a client that has seen the cancel of a run that was never listed, and wants the run after all.
    fn lift_call_off(&mut self, run: RunId, after: Ticket) {
        let Some(Item::CalledOff(_, old)) = self.record.runs.get(run) else { return };
        if old.cancel().is_some() && after.heads() == old.heads() && old.count() < MOST_COMMANDS {
            let (mut decisions, id) = (Decisions::clone(old), after.id_for(&()));
            decisions.enter_resumption(id, true, self.record.change().date());
            decisions.carry_out(id, None);
            self.record.push(Item::CalledOff(run, decisions.into()));
        }
    }

    fn resume(
        &mut self,
        now: Duration,
        run: RunId,
        (after, id): (Ticket, CommandId),
        intent: Intent,
    ) -> Result<Accepted, Refusal> {
        // Its client is told that there is no such run, and submits it again.
        self.lift_call_off(run, after);
        let mut entry = self.known(run)?.clone();
        let (heads, is_repeat) = (entry.decisions.heads(), entry.decisions.is_last(id));
        let (job, patch) = (self.jobs.get(&run), intent.patch());
        let is_under_way = job.is_some_and(|job| job.is_doing(&intent));
        if after.heads() != heads && is_under_way {
            return Ok(Accepted::AwaitsJob);
        }
        let is_idle = would_change_nothing(&entry, &intent);
        let is_carried_out = entry.decisions.has_done(id) || entry.decisions.has_settings_from(id);
        // One that has failed stays pending, and a plain one has no need to overtake it.
        let follows_a_failure = intent
            == Intent::Resume { patch: SettingsPatch::default(), recompute: false }
            && (entry.outcome == Outcome::Running && entry.decisions.cancel().is_none())
            && entry.decisions.pending().is_some_and(|it| it != id)
            && job.is_none_or(|it| it.is_doing(&Intent::Continue))
            && self.record.census == Census::Complete;
        if is_carried_out || follows_a_failure || (after.heads() != heads && is_idle) {
            return Ok(Accepted::AwaitsDisks(Kind::Resumption));
        }
        if after.heads() != heads && !is_repeat {
            return Err(Refusal::Overtaken(run));
        }
        // A disk that is yet to be heard may show a stop, which must give way to it.
        let is_entered = !is_idle || !patch.is_empty() || self.record.census != Census::Complete;
        if is_entered && entry.decisions.count() >= MOST_COMMANDS {
            return Err(Refusal::BadInput(format!(
                "run {run} has had {MOST_COMMANDS} commands, and takes no more but a cancel; submit it under a new id"
            )));
        }
        // A new hold must be entered, since it spares its run even if it fails.
        if patch.held != Some(true) || entry.is_held() {
            self.check_machines_for(now, &entry, &patch)?;
        }
        let is_done = job.is_some_and(|job| job.has_done(&intent));
        let settings = job.and_then(Job::settings).filter(|_| !patch.is_empty()).cloned();
        let accepted = if is_done {
            Accepted::AwaitsDisks(Kind::Resumption)
        } else {
            self.start(now, entry.history, intent)?
        };
        let is_new = is_entered && !is_repeat;
        // That job has saved its first manifest already.
        let is_done = is_done || (is_under_way && entry.decisions.pending().is_none());
        if is_new {
            let is_stopped = matches!(entry.outcome, Outcome::Stopped { .. });
            entry.decisions.enter_resumption(id, is_stopped, self.record.change().date());
            patch.held.into_iter().for_each(|held| entry.decisions.enter_wish_to_hold(id, held));
        }
        if is_done {
            entry.decisions.carry_out(id, settings.as_ref());
            self.record.decide(entry);
        } else if is_new {
            self.record.amend(entry);
        }
        Ok(accepted)
    }

    /// A run that is going would save nothing while it waited for the machines of copies that it has never had.
    fn check_machines_for(&self, now: Duration, entry: &Entry, patch: &SettingsPatch) -> Result<(), Refusal> {
        let present = self.roster.alive().iter().filter(|(_, it)| it.can_keep_copies()).count() as u32;
        let is_too_many =
            |&it: &u32| entry.outcome == Outcome::Running && it > present.max(entry.demand.copies);
        let Some(copies) = patch.copies.filter(is_too_many) else { return Ok(()) };
        let reason = StopReason::TooFewMachines { present, copies, absent: self.roster.absent() };
        let may_come = !self.knows_all(now) || copies as usize <= self.roster.known().count();
        Err(if may_come { Refusal::NotYet(reason.to_string()) } else { Refusal::Stopped(reason) })
    }

    fn start(&mut self, now: Duration, history: HistoryId, intent: Intent) -> Result<Accepted, Refusal> {
        intent.patch().check().map_err(|reason| Refusal::BadInput(reason.into()))?;
        let run = history.run;
        match self.jobs.get(&run) {
            Some(job) if job.is_doing(&intent) => return Ok(Accepted::AwaitsJob),
            Some(job) if job.is_busy() => {
                return Err(Refusal::NotYet("another command for the run is being carried out".into()));
            }
            // Any job saves a submission.
            Some(job) if job.is_submission() => {}
            Some(job) if job.has_carried_out_resumption() => self.confirm(run, Kind::Resumption),
            _ => self.refuse_all(run, &Refusal::Overtaken(run)),
        }
        let mut job = Job::new(now, history, intent);
        job.may_be_saved |= attempts::unconfirmed(&self.record).contains(&run);
        self.start_run(now, job);
        Ok(Accepted::AwaitsJob)
    }

    /// The stop takes effect through the record at once. The cancel is entered even if the run has ended, or is not yet listed.
    fn cancel(
        &mut self,
        run: RunId,
        after: Ticket,
        words: &str,
        outbox: &mut Outbox,
    ) -> Result<Accepted, Refusal> {
        let is_submitted = self.jobs.contains_key(&run)
            || attempts::unconfirmed(&self.record).contains(&run)
            || matches!(self.record.runs.get(run), Some(Item::CalledOff(..)));
        let entry = match self.known(run) {
            Err(Refusal::UnknownRun(_) | Refusal::NotYet(_)) if is_submitted => None,
            known => Some(known?.clone()),
        };
        let (old, date) = (self.record.runs.decisions(run), self.record.change().date());
        let mut decisions = old.clone();
        if !decisions.enter_cancel(after.id_for(&words), after.heads(), words, date) {
            return Err(Refusal::Overtaken(run));
        }
        if decisions == old
            || (old.count() >= MOST_COMMANDS && old.cancel().is_some() && old.pending().is_none())
        {
            return Ok(Accepted::AwaitsDisks(Kind::Cancel));
        }
        let reason = StopReason::Cancelled(words.into());
        if let Some(job) = self.jobs.get(&run) {
            let refusal = job.refusal(reason.clone(), &self.record);
            self.abandoned.extend(job.last_epoch.filter(|_| entry.is_none() && !job.may_be_saved));
            if entry.is_some() && job.is_submission() {
                self.confirm(run, Kind::Submission);
            }
            self.end_job(run);
            self.refuse_all(run, &refusal);
        }
        match entry.map(|entry| Entry { decisions: decisions.clone(), ..entry }) {
            None => self.record.push(Item::CalledOff(run, decisions.into())),
            // Nothing is decided anew, so it goes on ageing.
            Some(entry) if entry.outcome == Outcome::Finished => self.record.amend(entry),
            Some(entry) if entry.outcome == Outcome::Running => {
                self.end_job(run);
                outbox.push(Effect::Stopping { run, reason: reason.clone() });
                let settled = CheckpointId { epoch: self.record.epoch, sequence: u32::MAX };
                self.record.decide(Entry { settled, ..entry.after_stopping(reason) });
            }
            Some(entry) => self.record.decide(entry),
        }
        Ok(Accepted::AwaitsDisks(Kind::Cancel))
    }
}

/// Whether the run is already as a resumption wants it, and no other command stands to change that.
fn would_change_nothing(entry: &Entry, intent: &Intent) -> bool {
    let patch =
        if entry.outcome == Outcome::Finished { intent.patch().without_tuning() } else { intent.patch() };
    // An entry always has the copies and the hold, but may leave the tuning to the run's manifests.
    let own = entry.settings().or_else(|| (patch == patch.without_tuning()).then(Settings::default));
    let own = own.map(|it| Settings { copies: entry.demand.copies, held: entry.is_held(), ..it });
    matches!(intent, Intent::Resume { recompute: false, .. })
        && !matches!(entry.outcome, Outcome::Stopped { .. })
        && entry.decisions.cancel().is_none()
        && entry.decisions.pending().is_none()
        && own.is_some_and(|own| patch.laid_over(&own) == own)
}

#[cfg(test)]
mod tests;
