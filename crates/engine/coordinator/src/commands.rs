//! Carries out what clients ask.

use std::time::Duration;

use tidewarp_catalog::{Date, Entry, Stamp, Standing};
use tidewarp_checkpoint::{CheckpointId, HistoryId, Outcome, RunId, Settings, StopReason};
use tidewarp_messages::{Command, Refusal};

use super::confirmation::Kind;
use super::job::{Intent, Job, Reception};
use super::{Coordinator, attempts, queue, submissions};
use crate::outbox::Outbox;
use crate::{Census, Effect, NoAnswer};

enum Accepted {
    /// It leaves nothing to be saved.
    Done,
    /// It is done once the disks show what the record says.
    AwaitsDisks(Kind),
    /// The same, once the run's job has saved its opening manifest.
    AwaitsJob,
}

impl Coordinator {
    pub fn command(&mut self, now: Duration, request: u64, command: Command, outbox: &mut Outbox) {
        self.read_clock(now);
        let (run, accepted) = match command {
            _ if !self.record.has_room() => return self.answers.push((0, request, Err(submissions::busy()))),
            _ if self.record.census == Census::NotTaken || !self.replication.is_whole => {
                return self.answers.push((
                    0,
                    request,
                    Err(Refusal::NotYet(NoAnswer::CensusUnderWay.to_string())),
                ));
            }
            Command::Submit { history, scenario, settings, first_tried_under } => {
                let is_first_life = match first_tried_under {
                    Some(lineage) => lineage == self.record.lineage(),
                    // It may be a repeat too, of a run that only an unheard host has.
                    None => {
                        !matches!(&self.record.census, Census::Incomplete { unheard } if !unheard.is_empty())
                    }
                };
                let standing = if is_first_life { Standing::Current } else { Standing::CatchingUp };
                (history.run, self.submit(now, history, Intent::Submit { scenario, settings, standing }))
            }
            Command::Resume { run, settings, settings_as_of, recompute, dead, after } => {
                dead.iter().for_each(|machine| self.write_off(machine));
                // Nobody can have read a date that the record has yet to reach.
                let after = if after.follows(self.record.date()) { Date::default() } else { after };
                let intent = Intent::Resume { settings, recompute, after };
                (run, self.resume(now, run, (after, settings_as_of), intent))
            }
            Command::Cancel { run, reason, after } => (run, self.cancel(run, after, reason, outbox)),
            Command::Delete { run } => {
                (run, self.delete(run).map(|()| Accepted::AwaitsDisks(Kind::Deletion)))
            }
        };
        match accepted {
            Ok(Accepted::Done) => self.answers.push((self.record.revision, request, Ok(()))),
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

    fn is_unreadable(&self, run: RunId) -> bool {
        self.roster.holdings(run).any(|(.., held)| held.is_some_and(|it| it.is_unreadable))
    }

    fn submit(&mut self, now: Duration, history: HistoryId, intent: Intent) -> Result<Accepted, Refusal> {
        let run = history.run;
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

    fn resume(
        &mut self,
        now: Duration,
        run: RunId,
        (after, settings_as_of): (Date, Option<Stamp>),
        intent: Intent,
    ) -> Result<Accepted, Refusal> {
        let (mut entry, present) = (self.known(run)?.clone(), self.record.lineage());
        if entry.cancels.may_be_newer_than(after, present) {
            return Err(Refusal::Overtaken(run));
        }
        if settings_as_of.is_some_and(|it| it != entry.decided) {
            return Err(Refusal::NotYet("the run's settings may just have changed".into()));
        }
        // Of two with one date, neither is known to be the later, so the one that keeps more prevails.
        let keeps_less = |new: &Settings| (entry.is_held() && !new.held) || new.copies < entry.demand.copies;
        if entry.cancels.have_settings_dated(after) && intent.settings().is_some_and(keeps_less) {
            return Err(Refusal::Overtaken(run));
        }
        if !self.jobs.get(&run).is_some_and(|job| job.has_done(&intent)) {
            let is_new_here = entry.is_at_work() && self.jobs.get(&run).is_none_or(Job::is_repair);
            let accepted = self.start(now, entry.history, intent)?;
            if is_new_here {
                // Its job would keep a new coordinator's queue from learning that the run has started.
                self.queue.start(run, entry.demand, &queue::settings_of(&entry), None, Vec::new());
            }
            // The job that takes it on may have entered an earlier resumption already, and will enter no other.
            if !matches!(entry.outcome, Outcome::Stopped { .. }) && entry.lineage == present {
                entry.cancels.lift(after, false, present);
                self.record.decide(entry);
            }
            return Ok(accepted);
        }
        // A disk that is yet to be heard may show a cancel or a stop.
        entry.cancels.lift(after, intent.settings().is_some(), present);
        self.record.decide(entry);
        Ok(Accepted::AwaitsDisks(Kind::Resumption))
    }

    fn start(&mut self, now: Duration, history: HistoryId, intent: Intent) -> Result<Accepted, Refusal> {
        if let Some(Err(reason)) = intent.settings().map(Settings::check) {
            return Err(Refusal::BadInput(reason.into()));
        }
        let (run, present) = (history.run, self.record.lineage());
        match self.jobs.get_mut(&run).map_or(Reception::GivesWay, |job| job.receive(&intent, present)) {
            Reception::TakesOn => {}
            Reception::IsBusy => {
                return Err(Refusal::NotYet("another command for the run is being carried out".into()));
            }
            Reception::HasLater => return Err(Refusal::Overtaken(run)),
            Reception::GivesWay => {
                // The answer is final, or two clients would take each other's place for ever. Any job saves a submission.
                if !self.jobs.get(&run).is_some_and(Job::is_submission) {
                    self.refuse_all(run, &Refusal::Overtaken(run));
                }
                let mut job = Job::new(now, history, intent);
                job.may_be_saved |= attempts::unconfirmed(&self.record).contains(&run);
                self.start_run(now, job);
            }
        }
        Ok(Accepted::AwaitsJob)
    }

    /// The stop takes effect through the record at once. The cancel is noted even if the run had ended.
    fn cancel(
        &mut self,
        run: RunId,
        after: Date,
        note: String,
        outbox: &mut Outbox,
    ) -> Result<Accepted, Refusal> {
        let present = self.record.lineage();
        let is_repeat =
            self.record.entry(run).is_some_and(|entry| entry.cancels.are_newer_than(after, present));
        let is_lifted = self.record.entry(run).is_some_and(|entry| entry.cancels.in_force().is_none());
        if is_repeat && is_lifted {
            return Err(Refusal::Overtaken(run));
        }
        if is_repeat && self.jobs.get(&run).is_some_and(|job| !job.is_repair()) {
            return Err(Refusal::NotYet("a later resumption may yet lift the cancel".into()));
        }
        let reason = StopReason::Cancelled(note.clone());
        let (is_listed, job) =
            (self.record.entry(run).is_some(), self.jobs.get(&run).filter(|job| !job.is_repair()));
        let is_unconfirmed =
            || attempts::unconfirmed(&self.record).contains(&run) && self.roster.may_hold(run);
        // A run that may be on a disk will be listed, and only then can a cancel be put beside it.
        if !is_listed && job.map_or_else(is_unconfirmed, |job| job.may_be_saved) {
            return Err(Refusal::NotYet("the run may be half saved, and is not yet listed".into()));
        }
        if let Some(job) = job {
            let (refusal, last_epoch) = (job.refusal(reason.clone(), &self.record), job.last_epoch);
            if is_listed && job.is_submission() {
                self.confirm(run, Kind::Submission);
            }
            self.end_job(run);
            self.refuse_all(run, &refusal);
            if !is_listed {
                self.abandoned.extend(last_epoch);
                // The write shows that no successor has taken another try of the submission.
                self.record.change();
                return Ok(Accepted::Done);
            }
        }
        let mut entry = self.known(run)?.clone();
        if entry.outcome == Outcome::Running {
            self.end_job(run);
            outbox.push(Effect::Stopping { run, reason: reason.clone() });
            let settled = CheckpointId { epoch: self.record.epoch, sequence: u32::MAX };
            entry = Entry { settled, ..entry.after_stopping(reason) };
        }
        if !is_repeat {
            entry.cancels.add(self.record.change().date(), note);
        }
        entry.cancels.note_obeyed(after, present);
        match self.record.entry(run) {
            Some(old) if *old == entry => {}
            // Nothing is decided anew, so it goes on ageing.
            _ if entry.outcome == Outcome::Finished => self.record.amend(entry),
            _ => self.record.decide(entry),
        }
        Ok(Accepted::AwaitsDisks(Kind::Cancel))
    }
}

#[cfg(test)]
mod tests;
