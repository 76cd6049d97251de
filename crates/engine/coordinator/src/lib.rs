//! The coordinator: the role of one elected agent. It touches no event and no row.
//!
//! The `roster` knows what the machines have said, the `detector` judges which are up and fit, and `placement` gives them to runs.
//! A `job` carries a run
//! to its end once the `queue` lets it start. `repairs` finds the other runs that are short of copies, and mends
//! them. A job works in epochs. Each begins with a `recovery`, which finds the machines and the
//! checkpoint to start from, and then the `epoch` itself polls for GVT and saves checkpoints. Whatever goes wrong, the
//! answer is a new epoch.
//!
//! Jobs only read the record and the roster. They report what they decide as `JobEvent`s, which are applied here.

mod attempts;
mod awaited;
mod breach;
mod census;
mod checkpoint;
mod commands;
mod computers;
mod confirmation;
mod context;
mod cut_schedule;
mod deletion;
mod detector;
mod drain;
mod election;
mod epoch;
mod expiry;
#[cfg(test)]
mod fixtures;
mod foresight;
mod groups;
mod guests;
mod gvt;
mod holdups;
mod incumbent;
mod job;
mod members;
mod model_info;
mod moving;
mod outbox;
mod outlook;
mod pace;
mod part_orders;
mod placement;
mod planning;
mod publication;
mod queue;
mod ratings;
mod reach;
mod record;
mod recovery;
mod repairs;
mod replication;
mod roll_call;
mod roster;
mod rounds;
#[cfg(test)]
mod rounds_tests;
mod search;
mod shortfalls;
mod slack;
mod spacing;
mod stage;
mod status;
mod submissions;
mod succession;
mod telemetry;
mod throttle;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub use census::entry_on;
use confirmation::Confirmation;
use context::{JobContext, JobEvent};
pub use election::{Election, Swapped};
use job::{Intent, Job};
pub use model_info::{HeldScenario, ModelInfo, ModelOrder, open_scenario};
pub use outbox::{Effect, Effects};
pub use placement::SPARE_COPIES;
pub use planning::{Plan, PlanRequest};
use queue::{Pool, Queue};
pub use record::{Attempt, Census, NoAnswer, Record, UnusableRecord};
use repairs::Repairs;
use replication::Replication;
use roster::Roster;
pub use roster::{Attendance, Holders};
use stage::Stage;
use telemetry::Telemetry;
use tidewarp_catalog::{Entry, Line, Replica, Standing, Turn};
use tidewarp_checkpoint::{Address, CheckpointId, EpochId, Outcome, RunId, StopReason};
use tidewarp_messages::{
    AgentConfig, AgentHeartbeat, Broadcast, DrainVerdict, HoldingsUpdate, LeaderHeartbeat, Message, Refusal,
    ToAgent, timing,
};
use tidewarp_telemetry::Overview;

use crate::outbox::Outbox;

/// The timelines of this many runs are kept after their end, for their clients to fetch.
const ENDED_RUNS_NOTED: usize = 8;
/// The same for their overviews.
const ENDED_RUNS_KNOWN: usize = 128;

/// Since when runs have lacked machines or pieces, each under the last checkpoint that it saved.
type Shortages = BTreeMap<CheckpointId, Duration>;

pub struct Coordinator {
    /// What it wants the register to hold.
    record: Record,
    budget_bytes: u64,
    roster: Roster,
    /// The machines that came with a disk which this record had not heard.
    strangers: BTreeSet<Address>,
    queue: Queue,
    telemetry: BTreeMap<RunId, Telemetry>,
    foresight: foresight::Foresight,
    /// Those of its runs whose jobs have ended, in that order.
    ended: VecDeque<RunId>,
    /// Why the last few submissions were given up, so that one which is repeated does not report the same faults again.
    refused: Vec<(RunId, BTreeSet<String>)>,
    jobs: BTreeMap<RunId, Job>,
    /// Epochs whose scenarios are to be discarded. A command may come just after a pause, before it knows that it still holds office.
    abandoned: Vec<EpochId>,
    repairs: Repairs,
    next_look_at_groups: Duration,
    roll_called_at: Duration,
    /// Commands that wait for a job.
    requests: Vec<(RunId, u64)>,
    confirmations: Vec<Confirmation>,
    /// The machines that were last asked for receipts, whichever the runs.
    asked_for_receipts: Vec<Address>,
    /// The runs that are being submitted again, each with the ticket that those tries share.
    repeats: BTreeMap<RunId, tidewarp_catalog::Ticket>,
    /// The hosts that run etcd's members. An operator's etcd has none.
    voters: Vec<Address>,
    replication: Replication,
    expiry: expiry::Expiry,
    /// As of the last input.
    now: Duration,
    /// Answers that wait for the register to hold this revision.
    answers: Vec<(u64, u64, Result<(), Refusal>)>,
    succession: succession::Succession,
    calm: attempts::Calm,
    earlier_shortages: Shortages,
    /// Whether to look over the machines at the next chance. Doing so for every message would cost too much.
    is_review_due: bool,
    /// See [`JobContext::machines_polled`].
    machines_polled: usize,
    /// Since its load was last noted.
    messages: u64,
}

impl Coordinator {
    pub fn new(
        now: Duration,
        config: &AgentConfig,
        record: Record,
        own_copy: &Replica,
        predecessor: Option<Address>,
        outbox: &mut Outbox,
    ) -> Self {
        let mut roster = Roster::new(now, config, predecessor);
        roster.expect(&record.guests);

        if record.term > 1 {
            roster.note_contest(now);
        }
        let mut coordinator = Self {
            replication: Replication::new(config, &record, own_copy),
            expiry: expiry::Expiry::new(config.keep),
            now,
            record,
            budget_bytes: config.budget_bytes,
            roster,
            strangers: BTreeSet::new(),
            queue: Queue::default(),
            telemetry: BTreeMap::new(),
            foresight: Default::default(),
            ended: VecDeque::new(),
            refused: Vec::new(),
            jobs: BTreeMap::new(),
            abandoned: Vec::new(),
            repairs: Repairs::default(),
            next_look_at_groups: now,
            roll_called_at: now,
            requests: Vec::new(),
            confirmations: Vec::new(),
            asked_for_receipts: Vec::new(),
            repeats: BTreeMap::new(),
            voters: Vec::new(),
            answers: Vec::new(),
            succession: succession::Succession::default(),
            calm: attempts::Calm::new(now),
            earlier_shortages: Shortages::new(),
            is_review_due: true,
            machines_polled: 0,
            messages: 0,
        };
        coordinator.read_clock(now);
        if coordinator.record.floor == 0 || coordinator.record.is_completed_by(own_copy.position) {
            coordinator.take_whole_copy();
        }
        for machine in Vec::from_iter(coordinator.roster.known().cloned()) {
            coordinator.send_heartbeat(&machine, &[], None, outbox);
        }
        coordinator
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn telemetry(&self, run: RunId) -> Option<&Telemetry> {
        self.telemetry.get(&run)
    }

    /// The machines that are as fit for a run's epoch as its members, and that it has no need of.
    pub fn standbys(&self, epoch: EpochId) -> Vec<Address> {
        let members = self.stages().filter_map(|(_, stage)| stage.members()).filter(|it| it.epoch == epoch);
        members.flat_map(|it| it.standbys.keys().cloned()).collect()
    }

    pub fn holders(&self, run: RunId) -> Holders {
        let lost_since = self.repairs.sought_in_vain_since(run);
        let has_lost_pieces = lost_since
            .is_some_and(|since| self.now >= since + job::patience_of(run, &self.record, &self.roster));
        Holders { has_lost_pieces, wait: self.wait_of(run), ..self.roster.holders(self.now, run) }
    }

    /// `None` until they have had time to speak.
    pub fn machines(&self, now: Duration) -> Option<Attendance> {
        self.roster.is_ready_for_census(now).then(|| self.roster.attendance(self.record.runs.guests()))
    }

    pub fn overviews(&self) -> Vec<Overview> {
        self.telemetry.values().filter_map(Telemetry::overview).collect()
    }

    pub fn next_poll(&self) -> Option<Duration> {
        self.jobs.values().filter_map(|job| job.stage.next_poll()).min()
    }

    /// How often it must read the record, to answer in time the challenges of agents that are in a hurry.
    pub fn reading_interval(&self) -> Duration {
        if self.stages().next().is_none() { timing::HEARTBEAT } else { timing::HURRIED_HEARTBEAT }
    }

    pub fn note_register_failure(&mut self, now: Duration) {
        self.roster.note_register_failure(now);
    }

    /// A longer gap since its last answer may have been spent failing.
    pub fn note_register_answer(&mut self, gap: Duration) {
        self.roster.note_register_at_work(gap.min(timing::HEARTBEAT));
    }

    fn shortages(&self) -> Shortages {
        let of_job = |job: &Job| Some((self.record.entry(job.run())?.saved, job.short_since()?));
        let is_unchanged = |id| self.record.at_work().any(|entry| entry.saved == id);
        let untouched = self.earlier_shortages.clone().into_iter().filter(|&(id, _)| is_unchanged(id));
        untouched.chain(self.jobs.values().filter_map(of_job)).collect()
    }

    pub fn resign(self, outbox: &mut Outbox) {
        let answered = self.answers.into_iter().map(|(_, request, _)| request);
        let answered = answered.chain(self.confirmations.into_iter().map(|waiting| waiting.request));
        for request in self.requests.into_iter().map(|(_, request)| request).chain(answered) {
            outbox.push(Effect::Answer { request, result: Err(Refusal::NotCoordinator) });
        }
    }

    pub fn tick(&mut self, now: Duration) {
        for members in self.jobs.values().filter_map(|job| job.stage.members()) {
            self.roster.detector.vouch_for(&members.audience.regulars, members.polled_at);
        }
        self.roster.tick(now);
        self.calm.note(now, self.roster.detector.lost_since(Duration::ZERO));
        self.replication.items_sent = 0;
        let is_at_work = |run| self.jobs.contains_key(run);
        self.telemetry.iter_mut().filter(|(run, _)| !is_at_work(*run)).for_each(|(_, it)| it.note_end(now));
        telemetry::share_room(now, &mut self.telemetry, (self.budget_bytes / 4) as usize);
        self.is_review_due = true;
    }

    pub fn receive(&mut self, now: Duration, from: &Address, message: Message, outbox: &mut Outbox) {
        self.messages += 1;
        match message {
            Message::AgentHeartbeat(mut heartbeat, holdings) => {
                let buckets = std::mem::take(&mut heartbeat.catalog.buckets);
                let refusal = self.refuse_drain(now, from, &mut heartbeat);
                self.hear_agent(now, from, heartbeat, holdings);
                let verdict = refusal.or_else(|| self.judge_drain(now, from));
                self.send_heartbeat(from, &buckets, verdict, outbox);
            }
            Message::Hail => self.send_heartbeat(from, &[], None, outbox),
            Message::Probed { probe, unreachable } => {
                self.take_complaint(probe, &unreachable);
                self.take_roll(now, from, probe, &unreachable, outbox);
                let incarnation = self.roster.heartbeat(from).map_or(0, |it| it.incarnation);
                self.stages_mut().for_each(|stage| stage.take_probe(from, incarnation, probe, &unreachable));
            }
            Message::ToCoordinator { epoch, body } => {
                if let Some(stage) = self.stages_mut().find(|it| it.epoch() == Some(epoch)) {
                    stage.receive(now, from, body);
                }
            }
            _ => {}
        }
    }

    pub fn note_load(&mut self, cpu_ns: u64) {
        self.succession.note_load(cpu_ns);
        let messages = std::mem::take(&mut self.messages);
        for &run in self.jobs.keys() {
            self.telemetry.entry(run).or_default().note_load(cpu_ns, messages);
        }
    }

    pub fn link_broke(&mut self, peer: &Address) {
        self.stages_mut().for_each(|stage| stage.link_broke(peer));
    }

    pub fn note_end_of(&mut self, now: Duration, peer: &Address, incarnation: u64) {
        self.roster.detector.note_end(now, peer, incarnation);
        self.is_review_due = true;
    }

    pub fn has_job_in(&self, epoch: EpochId) -> bool {
        self.stages().any(|(_, stage)| stage.epoch() == Some(epoch))
    }

    pub fn miss_message(&mut self, epoch: EpochId, from: &Address) {
        if let Some(stage) = self.stages_mut().find(|it| it.epoch() == Some(epoch)) {
            stage.link_broke(from);
        }
    }

    pub fn take_plan(&mut self, epoch: EpochId, plan: planning::Plan) {
        if let Some(job) = self.job_in(epoch) {
            job.take_plan(plan);
        }
    }

    pub fn take_model_info(&mut self, now: Duration, epoch: EpochId, info: Result<ModelInfo, StopReason>) {
        if let Some(job) = self.jobs.values_mut().find(|job| job.stage.epoch() == Some(epoch)) {
            job.take_model_info(info.map(|it| it.foretold_by(&mut self.foresight, job.run())));
            self.make_room_for_submission(now, None);
        }
    }

    /// Acts on whatever has been received since the last call.
    pub fn advance(&mut self, now: Duration, recorded: &Record, has_had_turn: bool, outbox: &mut Outbox) {
        self.read_clock(now);
        for epoch in std::mem::take(&mut self.abandoned) {
            self.tell_all(epoch, &ToAgent::Discard, outbox);
        }
        let is_review_due = std::mem::take(&mut self.is_review_due);
        if is_review_due {
            self.review(now);
            self.call_the_roll_if_due(outbox);
            self.appoint_deputies();
        }
        self.consider_stepping_down(recorded, has_had_turn, outbox);
        self.mend(now, is_review_due, recorded, outbox);
        self.repairs.begin_survey(now, &self.record, &self.roster);
        // Only one can claim an epoch at a time, and that must be the one that has waited longest.
        let mut turns = Vec::from_iter(self.jobs.iter().map(|(&run, job)| (job.due_since(), run)));
        turns.extend(self.repairs.survey.iter().map(|it| (it.stage.due_since(), it.history.run)));
        turns.sort_unstable();
        self.machines_polled =
            self.jobs.values().filter_map(|it| it.stage.active()).map(|it| it.machines_polled()).sum();
        for (_, run) in turns {
            self.advance_job(now, run, is_review_due, has_had_turn, recorded, outbox);
        }
        self.take_recorded(recorded, outbox);
        self.answer_confirmations(now);
        for (_, request, result) in self.answers.extract_if(.., |answer| answer.0 <= recorded.revision) {
            outbox.push(Effect::Answer { request, result });
        }
    }

    fn read_clock(&mut self, now: Duration) {
        self.now = now;
        self.record.wall_clock = (self.roster.clock_origin + now).as_millis() as u64;
    }

    fn send_heartbeat(
        &mut self,
        to: &Address,
        buckets: &[u64],
        drain: Option<DrainVerdict>,
        outbox: &mut Outbox,
    ) {
        let has_moved = |run: &RunId| match self.jobs.get(run) {
            Some(job) => job.stage.members().is_some_and(|it| !it.is_working(to)),
            // The queue has no memory reserved for it.
            None => self.record.entry(*run).is_some_and(Entry::is_queued),
        };
        let loading = self.roster.heartbeat(to).into_iter().flat_map(|it| &it.loading);
        let (interval, patience) = self.terms_of(to);
        let heartbeat = LeaderHeartbeat {
            moved_away: loading.copied().filter(has_moved).collect(),
            term: self.record.term,
            incarnation: self.record.incarnation,
            latest_epoch: self.record.epoch,
            live_epochs: self.stages().filter_map(|(_, stage)| stage.epoch()).collect(),
            holdings: self.roster.holdings_version(to),
            patience,
            interval,
            drain,
            may_await_machines: self.may_await_machines(),
            catalog: self.news_for(to, buckets),
        };
        outbox.send(to, Message::LeaderHeartbeat(heartbeat));
    }

    fn hear_agent(
        &mut self,
        now: Duration,
        from: &Address,
        mut heartbeat: AgentHeartbeat,
        mut holdings: HoldingsUpdate,
    ) {
        self.read_clock(now);
        if self.record.has_forgotten(heartbeat.highest_epoch) {
            return self.doubt_record();
        }
        self.is_review_due |= self.record.census == Census::NotTaken
            || heartbeat.epochs.iter().any(|(_, trouble)| trouble.is_some());
        self.note_if_stranger(from, &heartbeat, &holdings);
        // A machine must not count as heard before its copy of the catalog is merged.
        let is_merged = self.take_report(&mut heartbeat.catalog);
        holdings.runs.retain(|&(run, _)| !self.record.runs.is_deleted(run));
        self.roster.hear(now, from, heartbeat, is_merged.then_some(holdings));
    }

    /// Brings the record up to date with the machines, and starts the jobs that are due.
    fn review(&mut self, now: Duration) {
        if !self.replication.is_whole {
            if !self.roster.is_ready_for_census(now) || !self.roster.has_settled(now) {
                return;
            }
            tracing::warn!(
                "no machine in reach has the whole catalog, so it is gathered as if the record were new"
            );
            self.begin_again(now);
        }
        if self.record.census == Census::NotTaken && !self.roster.is_ready_for_census(now) {
            return;
        }
        self.review_boot();
        self.take_census(now);
        self.expire(now);
        if !self.roster.present_guests(now).eq(&self.record.guests) {
            self.record.change().guests = self.roster.present_guests(now).cloned().collect();
        }
        self.enter_guests();
        attempts::excuse_drains(&mut self.record, &self.roster);
        self.serve_queue(now);
        let between_epochs = self.stages().filter(|(_, stage)| stage.members().is_none());
        Vec::from_iter(between_epochs.map(|(run, _)| run)).into_iter().for_each(|run| self.settle(run));
        if now >= self.next_look_at_groups {
            self.next_look_at_groups = now + timing::REPAIR_GAP;
            if self.roster.find_groups(self.repairs.coming_groups()) {
                self.repairs.look_at_every_run();
            }
        }
        self.repairs.look(now, &self.record, &self.roster, |run| self.jobs.contains_key(&run));
    }

    /// Those of the jobs, and of the survey.
    fn stages(&self) -> impl Iterator<Item = (RunId, &Stage)> {
        let survey = self.repairs.survey.iter().map(|it| (it.history.run, &it.stage));
        self.jobs.iter().map(|(&run, job)| (run, &job.stage)).chain(survey)
    }

    fn stages_mut(&mut self) -> impl Iterator<Item = &mut Stage> {
        self.jobs
            .values_mut()
            .map(|job| &mut job.stage)
            .chain(self.repairs.survey.iter_mut().map(|it| &mut it.stage))
    }

    /// See [`JobContext::may_claim`].
    fn may_claim(&self, recorded: &Record) -> bool {
        !self.is_abdicating() && !self.is_leaving() && self.record.epoch == recorded.epoch
    }

    fn serve_queue(&mut self, now: Duration) {
        self.queue.find_ends(&self.record, |entry| self.roster.shows_end_of(entry));
        for entry in self.record.runs.line(Line::AtWork) {
            if self.queue.turn(entry.run()) == Turn::Queued {
                let loading = self
                    .roster
                    .known()
                    .filter(|it| self.roster.is_loading(it, entry.run()))
                    .cloned()
                    .collect();
                self.queue.start(entry.run(), entry.demand, &queue::settings_of(entry), None, loading);
            }
        }
        let idle =
            |line| self.record.runs.line(line).filter(|it| !self.jobs.contains_key(&it.run())).cloned();
        let started = Vec::from_iter(idle(Line::AtWork));
        let mut unread =
            Vec::from_iter(idle(Line::Unread).filter(|it| !self.queue.at_end.contains(&it.run())));
        for entry in started {
            let short_since = self.earlier_shortages.remove(&entry.saved);
            self.start_run(now, Job::after_failure(now, entry.history).short_from(short_since));
        }
        let has_job = |run| self.jobs.contains_key(&run);
        let served = self.queue.serve(now, has_job, &mut self.record, &Pool::of(&self.roster));
        // The queue goes by a run's settings, so one that only its manifests tell of has an epoch to read them, even out of its turn.
        unread.retain(|it| self.queue.turn(it.run()) == Turn::Queued);
        for entry in served.into_iter().chain(unread) {
            self.start_run(now, Job::new(now, entry.history, Intent::Continue));
        }
    }

    /// For a run with no epoch at work. A manifest that the last one left on a disk will not be published now, and must not
    /// keep that agent from answering.
    fn settle(&mut self, run: RunId) {
        let Some(entry) = self.record.entry(run) else { return };
        let left = self.roster.manifests(run).filter(|it| entry.is_behind(it)).map(|it| it.id.epoch);
        if let Some(epoch) = left.filter(|epoch| epoch.lineage == self.record.lineage()).max() {
            self.record.enter(Entry { settled: CheckpointId { epoch, sequence: u32::MAX }, ..entry.clone() });
        }
    }

    fn end_job(&mut self, run: RunId) -> Option<Job> {
        let job = self.jobs.remove(&run);
        let had_survey = self.repairs.interrupt(run);
        if let Some(job) = &job {
            // Whatever ends the job, its command has taken effect.
            if job.has_carried_out_resumption() {
                self.confirm(run, confirmation::Kind::Resumption);
            }
            self.queue.end(run);
            self.foresight.note_end(run, self.telemetry.get(&run).map_or(&[], Telemetry::work));
            attempts::forget(&mut self.record, run);
            match self.record.entry(run) {
                None if job.may_be_saved => attempts::note(&mut self.record, run),
                None => {
                    self.refused.drain(..self.refused.len().saturating_sub(ENDED_RUNS_NOTED - 1));
                    self.refused.extend(self.telemetry.remove(&run).map(|it| (run, it.last_endings)));
                }
                Some(_) => {}
            }
            self.is_review_due = true;
            let ended = self
                .telemetry
                .iter_mut()
                .filter(|&(&other, _)| other != run && !self.jobs.contains_key(&other));
            let mut noted: Vec<_> = ended.map(|(_, it)| it).filter(|it| it.noted_since().is_some()).collect();
            noted.sort_by_key(|telemetry| telemetry.noted_since());
            noted.into_iter().rev().skip(ENDED_RUNS_NOTED - 1).for_each(Telemetry::drop_notes);
        }
        if (job.is_some() || had_survey) && self.telemetry.contains_key(&run) && !self.ended.contains(&run) {
            self.ended.push_back(run);
            let forgotten = self.ended.drain(..self.ended.len().saturating_sub(ENDED_RUNS_KNOWN));
            forgotten
                .filter(|run| !self.jobs.contains_key(run))
                .for_each(|run| _ = self.telemetry.remove(&run));
        }
        job
    }

    fn start_run(&mut self, now: Duration, job: Job) {
        let telemetry = self.telemetry.entry(job.run()).or_default();
        telemetry.take_up(now);
        let earlier_tries = self.refused.extract_if(.., |(run, _)| *run == job.run());
        telemetry.last_endings.extend(earlier_tries.flat_map(|(_, endings)| endings));
        self.repairs.forget(job.run());
        self.jobs.insert(job.run(), job);
    }

    fn advance_job(
        &mut self,
        now: Duration,
        run: RunId,
        is_review_due: bool,
        has_had_turn: bool,
        recorded: &Record,
        outbox: &mut Outbox,
    ) {
        let is_held =
            self.jobs.get(&run).is_some_and(|job| !job.is_being_tried()) && self.must_hold_back(run);
        if is_held {
            attempts::withdraw(&mut self.record, run);
        }
        let may_claim = self.may_claim(recorded);
        let Self { record, roster, queue, telemetry, jobs, repairs, .. } = self;
        let mut context = JobContext {
            now,
            is_review_due,
            has_had_turn,
            budget_bytes: self.budget_bytes,
            machines_polled: self.machines_polled,
            may_claim,
            record,
            recorded,
            roster,
            queue,
            telemetry: telemetry.entry(run).or_default(),
            outbox,
            shunned: Default::default(),
            outlook: Default::default(),
            events: Vec::new(),
        };
        if let Some(job) = jobs.get_mut(&run) {
            (context.shunned, context.outlook) = (job.shunned(now, roster), std::mem::take(&mut job.outlook));
            if is_held {
                job.hold_back(&mut context)
            } else {
                job.advance(&mut context)
            }
            job.outlook = context.outlook;
        } else if let Some(survey) = repairs.survey.as_mut().filter(|it| it.history.run == run) {
            survey.advance(&mut context);
        }
        for event in context.events {
            self.apply(now, run, event, outbox);
        }
    }

    fn apply(&mut self, now: Duration, run: RunId, event: JobEvent, outbox: &mut Outbox) {
        match event {
            JobEvent::Claim(epoch) => self.record.change().epoch = epoch,
            JobEvent::FellShort => self.repairs.note_shortfall(run),
            JobEvent::FoundPieces => self.repairs.note_pieces_found(run),
            JobEvent::Awaits(reason) => _ = self.repairs.awaiting.insert(run, reason),
            JobEvent::ProvedEnd => {
                let entry = self.record.entry(run).expect("only an entry awaits a proof");
                self.record.enter(Entry { outcome: Outcome::Finished, turn: Turn::Queued, ..entry.clone() });
            }
            JobEvent::Searched(search) => self.repairs.note_search(run, search),
            JobEvent::Attempt => attempts::note(&mut self.record, run),
            JobEvent::Cleared => attempts::forget(&mut self.record, run),
            JobEvent::Started { demand, settings, allotment, machines } => {
                self.queue.start(run, demand, &settings, Some(allotment), machines)
            }
            JobEvent::Saved(entry, settings) => {
                let is_whole = |(of, stage): (_, &Stage)| {
                    of == run && stage.active().is_some_and(|it| it.lacks_nothing())
                };
                if self.stages().any(is_whole) {
                    self.repairs.note_saved_whole(now, run);
                }
                let mut entry = entry.with(&self.record.runs.decisions(run));
                if entry.saved.sequence > 0 {
                    attempts::forget(&mut self.record, run);
                }
                entry.turn =
                    if entry.outcome == Outcome::Running { self.queue.turn(run) } else { Turn::Queued };
                if self
                    .jobs
                    .get_mut(&run)
                    .is_some_and(|job| job.carry_out_command(&mut entry.decisions, &settings))
                {
                    self.record.decide(entry);
                    self.enter_guests();
                } else {
                    self.record.enter(entry);
                }
            }
            JobEvent::Stopped(entry) => {
                attempts::forget(&mut self.record, run);
                self.record.enter(entry);
            }
            JobEvent::Short => {
                self.succession.is_short = true;
                attempts::withdraw(&mut self.record, run);
            }
            JobEvent::StandAside => {
                self.queue.stand_aside(run);
                self.requeue(run);
            }
            JobEvent::LostTurn => {
                self.queue.end(run);
                self.requeue(run);
            }
            JobEvent::LacksRoomSince(Some(since)) => _ = self.queue.without_room_since.insert(run, since),
            JobEvent::LacksRoomSince(None) => _ = self.queue.without_room_since.remove(&run),
            JobEvent::Resign => self.succession.is_resigning = true,
            JobEvent::Opened(kind) => {
                self.succession.is_short = false;
                self.confirm(run, kind);
            }
            JobEvent::Advanced => {
                self.roster.detector.failures = 0;
                self.roster.detector.forget_suspects();
                self.telemetry.entry(run).or_default().forget_endings();
            }
            JobEvent::Failed => self.roster.detector.failures += 1,
            JobEvent::Done => _ = self.end_job(run),
            JobEvent::CrowdedOut | JobEvent::GaveWay => {
                self.end_job(run);
                self.settle(run);
                if matches!(event, JobEvent::CrowdedOut) {
                    self.queue.keep_apart(run);
                }
                self.requeue(run);
            }
            JobEvent::Repaired => {
                self.succession.is_short = false;
                attempts::forget(&mut self.record, run);
                self.end_job(run);
                self.repairs.note_end(now, run, None);
                // A queued run has got no further, so its faults may yet be the same ones.
                if !self.record.entry(run).is_some_and(Entry::is_queued) {
                    self.telemetry.entry(run).or_default().forget_endings();
                }
            }
            JobEvent::RepairFailed(setback) => {
                self.end_job(run);
                self.settle(run);

                self.repairs.note_end(now, run, Some(&setback));
            }
            JobEvent::GaveUp(refusal) => {
                self.succession.is_short = false;
                if self.end_job(run).is_some() {
                    self.roster.detector.failures = 0;
                }
                self.repairs.note_end(now, run, None);
                self.refuse_all(run, &refusal);
            }
            JobEvent::Discard(epoch) => self.tell_all(epoch, &ToAgent::Discard, outbox),
            JobEvent::Dismiss(epoch) => self.tell_all(epoch, &ToAgent::Broadcast(Broadcast::Dismiss), outbox),
        }
    }

    fn requeue(&mut self, run: RunId) {
        if let Some(entry) = self.record.entry(run).filter(|entry| entry.turn == Turn::Started) {
            self.record.enter(Entry { turn: Turn::Queued, ..entry.clone() });
        }
    }

    fn tell_all(&self, epoch: EpochId, body: &ToAgent, outbox: &mut Outbox) {
        self.roster.alive().into_iter().for_each(|(machine, _)| outbox.tell(machine, epoch, body.clone()));
    }

    fn job_in(&mut self, epoch: EpochId) -> Option<&mut Job> {
        self.jobs.values_mut().find(|job| job.stage.epoch() == Some(epoch))
    }

    /// Refuses the commands that wait for this run's job.
    fn refuse_all(&mut self, run: RunId, refusal: &Refusal) {
        for (_, request) in Vec::from_iter(self.requests.extract_if(.., |&mut (of, _)| of == run)) {
            self.refuse(request, refusal.clone());
        }
    }

    fn refuse(&mut self, request: u64, refusal: Refusal) {
        self.answer(request, Err(refusal));
    }

    /// A final answer waits for a write, which shows that this coordinator was still in office when the request came.
    fn answer(&mut self, request: u64, result: Result<(), Refusal>) {
        if !matches!(result, Err(Refusal::NotCoordinator | Refusal::NotYet(_))) {
            self.record.change();
        }
        self.answers.push((self.record.revision, request, result));
    }
}
