//! The coordinator: the role of one elected agent. It touches no event and no row.
//!
//! It works on one [`job::Job`] at a time: a run to carry to its end, or a run's saved pieces to repair. A job
//! goes through epochs. Each begins with a [`gathering`] of machines and what they hold, from which
//! [`restatement`] decides where to start, and then the [`epoch`] itself polls for GVT and saves checkpoints.
//! Whatever goes wrong, the answer is the same: a new epoch.

mod backlog;
mod checkpoint;
mod epoch;
mod gathering;
mod gvt;
mod job;
mod pace;
mod publication;
mod restatement;
mod roster;
mod rounds;
mod telemetry;

use std::time::Duration;

use backlog::Backlog;
use job::{Intent, Job, Setback};
use roster::Roster;
use telemetry::Telemetry;
use tidewarp_checkpoint::{Address, RunId};

use crate::agent::ModelInfo;
use crate::outbox::Outbox;
use crate::{AgentConfig, AgentOutput, Command, Doubt, Message, Record, Refusal};

pub(crate) struct Coordinator {
    /// What it wants the register to hold.
    record: Record,
    roster: Roster,
    telemetry: Telemetry,
    job: Option<Job>,
    backlog: Backlog,
    /// Commands that wait for the job to carry out its intent, and answers that wait for the register.
    requests: Vec<u64>,
    answers: Vec<(u64, Result<(), Refusal>)>,
    /// Whether to look over the machines at the next chance.
    is_review_due: bool,
}

/// What a job works with.
struct Desk<'a> {
    now: Duration,
    record: &'a mut Record,
    /// What the register is known to hold.
    recorded: &'a Record,
    roster: &'a mut Roster,
    telemetry: &'a mut Telemetry,
    outbox: &'a mut Outbox,
}

impl Coordinator {
    pub fn new(
        now: Duration,
        config: &AgentConfig,
        record: Record,
        predecessor: Option<Address>,
        outbox: &mut Outbox,
    ) -> Self {
        config
            .hosts
            .iter()
            .for_each(|host| outbox.send(host, Message::LeaderHeartbeat { term: record.term }));
        Self {
            record,
            roster: Roster::new(now, config, predecessor),
            telemetry: Telemetry::default(),
            job: None,
            backlog: Backlog::default(),
            requests: Vec::new(),
            answers: Vec::new(),
            is_review_due: true,
        }
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn telemetry(&self) -> &Telemetry {
        &self.telemetry
    }

    pub fn next_poll(&self) -> Option<Duration> {
        self.job.as_ref()?.next_poll()
    }

    pub fn is_making_way(&self, now: Duration) -> bool {
        now < self.roster.making_way_until
    }

    pub fn resign(self, outbox: &mut Outbox) {
        for request in self.requests.into_iter().chain(self.answers.into_iter().map(|(request, _)| request)) {
            outbox.push(AgentOutput::Answer { request, result: Err(Refusal::NotCoordinator) });
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.roster.tick(now);
        self.is_review_due = true;
    }

    pub fn receive(&mut self, now: Duration, from: &Address, message: Message, outbox: &mut Outbox) {
        match (message, &mut self.job) {
            (Message::AgentHeartbeat(hello), job) => {
                outbox.send(from, Message::LeaderHeartbeat { term: self.record.term });
                self.is_review_due |= hello.trouble.is_some();
                match (self.roster.hear(now, from, hello), job) {
                    (Some(run), Some(job)) if job.run == run => {
                        job.interrupt(format!("{from} has a damaged file"))
                    }
                    (damaged, _) => self.backlog.unchecked.extend(damaged),
                }
            }
            (Message::Probed { probe, unreachable }, Some(job)) => job.take_probe(from, probe, unreachable),
            (Message::ToCoordinator { epoch, body }, Some(job)) => job.receive(now, from, epoch, body),
            _ => {}
        }
    }

    pub fn link_broke(&mut self, peer: &Address) {
        if let Some(job) = self.job.as_mut().filter(|job| job.has_member(peer)) {
            job.interrupt(format!("the coordinator's link to {peer} broke"));
        }
    }

    pub fn take_survey(&mut self, epoch: u64, survey: Result<ModelInfo, String>) {
        if let Some(job) = &mut self.job {
            job.take_survey(epoch, survey);
        }
    }

    pub fn command(&mut self, now: Duration, request: u64, command: Command, outbox: &mut Outbox) {
        let accepted = match command {
            Command::Submit { run, .. } if self.record.entry(run).is_some() => Ok(false),
            Command::Submit { run, scenario, settings } => self.take_on(
                now,
                run,
                Intent { submission: Some(scenario), settings: Some(settings), ..Intent::NONE },
            ),
            Command::Resume { run, .. } | Command::Cancel { run, .. } if !self.knows(run) => {
                Err(if self.roster.is_complete(now, true) {
                    Refusal::UnknownRun(run)
                } else {
                    Refusal::NotCoordinator
                })
            }
            Command::Resume { run, settings, recompute } => {
                self.take_on(now, run, Intent { submission: None, settings, resume: true, recompute })
            }
            Command::Cancel { run, reason } => self.cancel(now, run, reason, outbox),
        };
        match accepted {
            Ok(true) => self.requests.push(request),
            answer => self.answers.push((request, answer.map(drop))),
        }
    }

    /// Acts on whatever has been received since the last call.
    pub fn advance(&mut self, now: Duration, recorded: &Record, outbox: &mut Outbox) {
        let is_review_due = std::mem::take(&mut self.is_review_due);
        if self.roster.take_change() {
            self.backlog.unchecked.extend(self.record.runs.iter().map(|entry| entry.run));
        }
        if is_review_due {
            self.review_doubt(now);
        }
        if is_review_due && self.job.is_none() {
            self.job = self.backlog.next_job(now, &self.record, &self.roster);
            self.telemetry.take_up(now);
        }
        if let Some(job) = &mut self.job {
            let Self { record, roster, telemetry, .. } = self;
            let ending =
                job.advance(is_review_due, &mut Desk { now, record, recorded, roster, telemetry, outbox });
            if job.take_fresh_start() {
                self.backlog.unchecked.remove(&job.run);
            }
            if let Some(result) = ending {
                // A recomputation that could not begin may leave a run that counts as finished with pieces missing.
                self.backlog.unchecked.extend(job.intent.recompute.then_some(job.run));
                self.job = None;
                self.answer_requests(result);
            } else if job.intent == Intent::NONE && self.record.entry(job.run).is_some() {
                self.answer_requests(Ok(()));
            }
        }
        if let Some(job) = &mut self.job
            && job.take_checkpoint()
            && self.backlog.must_step_aside(now, job.run, &self.record, &self.roster)
        {
            self.telemetry.note(now, job.run, "it steps aside while earlier runs are repaired".into());
            (self.job, self.is_review_due) = (None, true);
        }
        if !self.answers.is_empty() && self.record.runs == recorded.runs {
            self.answers
                .drain(..)
                .for_each(|(request, result)| outbox.push(AgentOutput::Answer { request, result }));
        }
    }

    fn answer_requests(&mut self, result: Result<(), Refusal>) {
        self.answers.extend(self.requests.drain(..).map(|request| (request, result.clone())));
    }

    fn knows(&self, run: RunId) -> bool {
        self.record.entry(run).is_some()
            || self.job.as_ref().is_some_and(|job| job.run == run)
            || self.roster.manifests().any(|(known, _)| known == run)
    }

    fn review_doubt(&mut self, now: Duration) {
        let is_unentered = |(run, id)| self.record.entry(run).is_none() && self.record.is_behind(run, id);
        if self.roster.manifests().any(is_unentered) {
            self.record.doubt.get_or_insert(Doubt::NotCaughtUp);
        } else if self.record.doubt.is_some() && self.roster.has_settled(now) {
            self.roster.consider_making_way(now, &mut self.record);
            self.record.doubt.take_if(|_| self.roster.hears_everyone());
        }
    }

    /// Says whether the command must wait for the job.
    fn take_on(&mut self, now: Duration, run: RunId, intent: Intent) -> Result<bool, Refusal> {
        if let Some(Err(reason)) = intent.settings.as_ref().map(|settings| settings.check()) {
            return Err(Refusal::BadInput(reason.into()));
        }
        let wanted = self.job.as_ref().filter(|job| job.intent != Intent::NONE).map(|job| job.run);
        if let Some(other) = wanted.or(self.record.running()).filter(|&other| other != run) {
            return Err(Refusal::Busy(other));
        }
        if !self.job.as_ref().is_some_and(|job| job.run == run && job.already_does(&intent)) {
            self.telemetry.take_up(now);
            self.backlog
                .unchecked
                .extend(self.job.replace(Job::new(now, run, intent)).map(|displaced| displaced.run));
        }
        Ok(true)
    }

    fn cancel(
        &mut self,
        now: Duration,
        run: RunId,
        reason: String,
        outbox: &mut Outbox,
    ) -> Result<bool, Refusal> {
        let is_submission = |job: &Job| job.run == run && job.intent.submission.is_some();
        if self.record.entry(run).is_none() && !self.job.as_ref().is_some_and(is_submission) {
            return Err(match &self.record.doubt {
                Some(doubt @ Doubt::LaterCheckpoint { .. }) => Refusal::Stopped(doubt.to_string()),
                // It is known only from the disks so far, and will be in the record shortly.
                _ => Refusal::NotCoordinator,
            });
        }
        let own = self.job.take_if(|job| job.run == run);
        if own.is_some() {
            self.answer_requests(Err(Refusal::Stopped(reason.clone())));
        }
        let Self { record, roster, telemetry, .. } = self;
        let recorded = &record.clone();
        let desk = &mut Desk { now, record, recorded, roster, telemetry, outbox };
        own.unwrap_or_else(|| Job::new(now, run, Intent::NONE)).stop(Setback::Fatal(reason), desk);
        // Restating the run puts the stop on the disks, where it outlives etcd.
        self.backlog.unchecked.insert(run);
        Ok(false)
    }
}
