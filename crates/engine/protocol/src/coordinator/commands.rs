//! Carries out what clients ask.

use std::time::Duration;

use tidewarp_checkpoint::{Address, CheckpointId, HistoryId, Outcome, RunId, Settings, StopReason};

use super::confirmation::Confirmation;
use super::job::{Intent, Job};
use super::{Coordinator, attempts, submissions};
use crate::outbox::Outbox;
use crate::{AgentOutput, Census, Command, Entry, NoAnswer, Refusal, Standing, timing};

/// etcd takes values of 1.5 MiB, and entries grow when their runs stop.
const LARGEST_RECORD: usize = 1 << 20;

enum Accepted {
    /// It is done once the disks show what the record says.
    AwaitsDisks,
    /// It is done once the run's job has saved its opening manifest.
    AwaitsJob,
}

impl Coordinator {
    pub fn command(&mut self, now: Duration, request: u64, command: Command, outbox: &mut Outbox) {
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
            Command::Resume { run, settings, recompute, dead } => {
                self.declare_dead(&dead);
                let history = self.known(run).map(|entry| entry.history);
                (
                    run,
                    history
                        .and_then(|history| self.start(now, history, Intent::Resume { settings, recompute })),
                )
            }
            Command::Cancel { run, reason } => (run, self.cancel(now, run, reason, outbox)),
            Command::Delete { run } => (run, self.delete(run).map(|()| Accepted::AwaitsDisks)),
        };
        match accepted {
            Ok(Accepted::AwaitsJob) => self.await_job(run, request),
            Ok(Accepted::AwaitsDisks) => {
                let deadline = now + timing::CONFIRMATION;
                self.confirmations.push(Confirmation { request, run, deadline })
            }
            Err(refusal) => self.answers.push((self.record.revision, request, Err(refusal))),
        }
    }

    pub(super) fn known(&self, run: RunId) -> Result<&Entry, Refusal> {
        self.record.entry(run).ok_or_else(|| match self.record.explain_absence(run) {
            _ if self.tombstone(run).is_some() => Refusal::Deleted(run),
            NoAnswer::UnknownRun => Refusal::UnknownRun(run),
            unsure => Refusal::NotYet(unsure.to_string()),
        })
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
            (None, _)
                if self.roster.holdings(run).any(|(_, held)| held.is_some_and(|it| it.is_unreadable)) =>
            {
                Err(Refusal::OtherFormat(run))
            }
            (None, _) if self.record.encode().len() > LARGEST_RECORD => Err(Refusal::RecordFull),
            (None, None) => {
                let has_room = self.make_room_for_submission(now, intent.unsaved_bytes());
                if has_room { self.start(now, history, intent) } else { Err(submissions::busy()) }
            }
            (None, Some(_)) => self.start(now, history, intent),
        }
    }

    fn start(&mut self, now: Duration, history: HistoryId, intent: Intent) -> Result<Accepted, Refusal> {
        if let Some(Err(reason)) = intent.settings().map(Settings::check) {
            return Err(Refusal::BadInput(reason.into()));
        }
        match self.jobs.get(&history.run) {
            Some(job) if job.has_done(&intent) => return Ok(Accepted::AwaitsDisks),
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
        note: String,
        outbox: &mut Outbox,
    ) -> Result<Accepted, Refusal> {
        let reason = StopReason::Cancelled(note.clone());
        if let Some(job) = self.jobs.get(&run).filter(|job| !job.is_repair()) {
            let refusal = job.refusal(reason.clone(), &self.record);
            self.end_job(run);
            self.answer(run, Err(refusal));
        }
        if attempts::unconfirmed(&self.record).contains(&run) && self.roster.manifests(run).next().is_some() {
            return Err(Refusal::NotYet("the run is half saved, and is not yet listed".into()));
        }
        let entry = self.known(run)?.clone();
        let epoch = self.record.epoch;
        match entry.outcome {
            Outcome::Running => {
                outbox.push(AgentOutput::Stopping { run, reason: reason.clone() });
                let settled = CheckpointId { epoch, sequence: u32::MAX };
                self.record.enter(Entry { settled, ..entry.after_stopping(reason, epoch) });
            }
            // An end that was only found on the disks could yet be overruled by a later decision found on others.
            _ if entry.decided_in.lineage != epoch.lineage => {
                self.record.enter(Entry { decided_in: epoch, ..entry });
            }
            _ if self.requests.iter().any(|&(of, _)| of == run) => return Ok(Accepted::AwaitsJob),
            _ => {}
        }
        self.jobs.insert(run, self.repairs.for_cancel(now, entry.history, note));
        Ok(Accepted::AwaitsJob)
    }
}
