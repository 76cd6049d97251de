//! Carries out what clients ask.

use std::time::Duration;

use tidewarp_checkpoint::{
    Address, CancelsSeen, CheckpointId, HistoryId, Outcome, RunId, Settings, StopReason,
};
use tidewarp_messages::{Command, Refusal, timing};

use super::confirmation::Confirmation;
use super::job::{Intent, Job};
use super::{Coordinator, attempts, submissions};
use crate::outbox::Outbox;
use crate::{Census, Effect, Entry, NoAnswer, Standing};

enum Accepted {
    /// It leaves nothing to be saved.
    Done,
    /// It is done once the disks show what the record says.
    AwaitsDisks,
    /// It is done once the run's job has saved its opening manifest.
    AwaitsJob,
}

impl Coordinator {
    pub fn command(&mut self, now: Duration, request: u64, command: Command, outbox: &mut Outbox) {
        let is_deletion = matches!(command, Command::Delete { .. });
        let (run, accepted) = match command {
            _ if self.record.census == Census::NotTaken => {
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
            Command::Resume { run, settings, recompute, dead, after } => {
                self.declare_dead(&dead);
                let after = after.no_later_than(self.record.lineage(), self.record.revision);
                let intent = Intent::Resume { settings, recompute, after: after.clone() };
                (run, self.resume(now, run, &after, intent))
            }
            Command::Cancel { run, reason, after } => (run, self.cancel(now, run, &after, reason, outbox)),
            Command::Delete { run } => (run, self.delete(run).map(|()| Accepted::AwaitsDisks)),
        };
        match accepted {
            Ok(Accepted::Done) => self.answers.push((self.record.revision, request, Ok(()))),
            Ok(Accepted::AwaitsJob) => self.await_job(run, request),
            Ok(Accepted::AwaitsDisks) => {
                let deadline = now + timing::CONFIRMATION;
                self.confirmations.push(Confirmation { request, run, is_deletion, deadline })
            }
            Err(refusal) => {
                // The write shows that this record is still the cluster's, so that no newer one has the run, or has dated the command.
                if matches!(refusal, Refusal::UnknownRun(_) | Refusal::Overtaken(_)) {
                    self.record.change();
                }
                self.answers.push((self.record.revision, request, Err(refusal)))
            }
        }
    }

    pub(super) fn known(&self, run: RunId) -> Result<&Entry, Refusal> {
        self.record.entry(run).ok_or_else(|| match self.record.explain_absence(run) {
            _ if self.tombstone(run).is_some() => Refusal::Deleted(run),
            _ if self.is_unreadable(run) => Refusal::OtherFormat(run),
            NoAnswer::UnknownRun => Refusal::UnknownRun(run),
            unsure => Refusal::NotYet(unsure.to_string()),
        })
    }

    fn is_unreadable(&self, run: RunId) -> bool {
        self.roster.holdings(run).any(|(_, held)| held.is_some_and(|it| it.is_unreadable))
    }

    fn declare_dead(&mut self, dead: &[Address]) {
        if let Census::Incomplete { unheard } = &self.record.census
            && unheard.iter().any(|host| dead.contains(host))
        {
            let unheard = unheard.iter().filter(|host| !dead.contains(host)).cloned().collect();
            self.record.change().census = Census::Incomplete { unheard };
        }
    }

    fn submit(&mut self, now: Duration, history: HistoryId, intent: Intent) -> Result<Accepted, Refusal> {
        let run = history.run;
        match (self.record.entry(run), self.jobs.get(&run)) {
            _ if self.tombstone(run).is_some() => Err(Refusal::Deleted(run)),
            (Some(entry), _) if entry.history != history => Err(Refusal::OtherScenario(run)),
            (Some(_), _) => Ok(Accepted::AwaitsDisks),
            (None, Some(job)) if job.history != history => Err(Refusal::OtherScenario(run)),
            (None, _) if self.is_unreadable(run) => Err(Refusal::OtherFormat(run)),
            (None, _) if !self.record.has_room_for_a_run() => Err(Refusal::RecordFull),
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
        after: &CancelsSeen,
        intent: Intent,
    ) -> Result<Accepted, Refusal> {
        let history = self.known(run)?.history;
        // The census may have yet to take in what a disk has just shown.
        let is_on_a_disk =
            self.roster.manifests(run).any(|it| it.cancels.are_newer_than(after, self.record.lineage()));
        if is_on_a_disk || self.was_cancelled_since(run, after) {
            Err(Refusal::Overtaken(run))
        } else if self.roster.is_new(now) {
            Err(disks_unheard())
        } else {
            self.start(now, history, intent)
        }
    }

    fn was_cancelled_since(&self, run: RunId, seen: &CancelsSeen) -> bool {
        self.record.entry(run).is_some_and(|entry| entry.cancels.are_newer_than(seen, self.record.lineage()))
    }

    fn start(&mut self, now: Duration, history: HistoryId, intent: Intent) -> Result<Accepted, Refusal> {
        if let Some(Err(reason)) = intent.settings().map(Settings::check) {
            return Err(Refusal::BadInput(reason.into()));
        }
        // A disk that is yet to be heard may show a cancel, which only a resumption that is saved can lift.
        let may_hide_a_cancel = self.record.entry(history.run).is_some_and(|entry| {
            entry.standing == Standing::CatchingUp && !entry.cancels.was_resumed_under(self.record.lineage())
        });
        match self.jobs.get(&history.run) {
            Some(job) if job.has_done(&intent) && !may_hide_a_cancel => return Ok(Accepted::AwaitsDisks),
            Some(job) if job.intends(&intent) => {}
            _ => {
                self.answer(
                    history.run,
                    Err(Refusal::NotYet("a later command has taken this one's place".into())),
                );
                let mut job = Job::new(now, history, intent);
                job.may_be_saved |= attempts::unconfirmed(&self.record).contains(&history.run);
                self.start_run(now, job);
            }
        }
        Ok(Accepted::AwaitsJob)
    }

    /// The stop takes effect through the record at once. It is acknowledged when a repair has put it on the disks,
    /// even if the run had ended.
    fn cancel(
        &mut self,
        now: Duration,
        run: RunId,
        after: &CancelsSeen,
        note: String,
        outbox: &mut Outbox,
    ) -> Result<Accepted, Refusal> {
        let is_repeat = self.was_cancelled_since(run, after);
        let is_lifted = self.record.entry(run).is_some_and(|entry| !entry.cancels.is_in_force());
        if is_repeat && (is_lifted || self.jobs.get(&run).is_some_and(|job| !job.is_repair())) {
            return Err(Refusal::Overtaken(run));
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
            self.end_job(run);
            self.answer(run, Err(refusal));
            if !is_listed {
                self.abandoned.extend(last_epoch);
                // The write shows that no successor has taken another try of the submission.
                self.record.change();
                return Ok(Accepted::Done);
            }
        }
        let (mut entry, epoch) = (self.known(run)?.clone(), self.record.epoch);
        let (history, was_running) = (entry.history, entry.outcome == Outcome::Running);
        if was_running {
            outbox.push(Effect::Stopping { run, reason: reason.clone() });
            let settled = CheckpointId { epoch, sequence: u32::MAX };
            entry = Entry { settled, ..entry.after_stopping(reason, epoch) };
        } else if entry.decided_in.lineage != epoch.lineage {
            // An end that was only found on the disks could yet be overruled by a later decision found on others.
            entry.decided_in = epoch;
        }
        if !entry.cancels.surely_follow(after, epoch.lineage) {
            entry.cancels.add(epoch.lineage, self.record.change().revision);
        }
        if self.record.entry(run) != Some(&entry) {
            self.record.enter(entry);
        } else if self.requests.iter().any(|&(of, _)| of == run) {
            return Ok(Accepted::AwaitsJob);
        }
        self.jobs.insert(run, self.repairs.for_cancel(now, history, note));
        Ok(Accepted::AwaitsJob)
    }
}

fn disks_unheard() -> Refusal {
    Refusal::NotYet("the coordinator is new, and has yet to hear from the disks".into())
}

#[cfg(test)]
mod tests;
