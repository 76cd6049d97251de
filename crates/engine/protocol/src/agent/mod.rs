//! An agent: one for each machine. It supervises workers, keeps pieces, and may be elected to coordinate.

mod chore;
mod damage;
mod election;
mod local_workers;
mod member;
mod parts;
mod prober;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use chore::TaskOutput;
pub use chore::{BlockingTask, TaskResult};
pub(crate) use chore::{ModelInfo, Task};
use damage::Damage;
use election::Election;
use member::Member;
use prober::Prober;
use tidewarp_checkpoint::{Address, CheckpointId, Contents, PieceId, RunId};
use tidewarp_model::WorkerId;

use crate::outbox::Outbox;
use crate::record::REMEMBERED_RUNS;
use crate::{
    AgentHeartbeat, AgentOutput, Command, Entry, Message, NoAnswer, Notice, Overview, Record, Refusal,
    TileMap, TimelineRow, ToCoordinator,
};

const TICK: Duration = Duration::from_millis(50);
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(250);
/// A disk that has refused a write is tried again after this long, and after longer each time.
const DISK_RETRY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct AgentConfig {
    pub address: Address,
    /// The machines to expect. Others may join.
    pub hosts: Vec<Address>,
    /// Random, to tell this process from earlier ones at the same address.
    pub incarnation: u64,
    /// A hash of the program.
    pub build: u64,
    pub cores: u32,
}

pub enum AgentInput {
    Message {
        from: Address,
        message: Message,
    },
    /// A link to the peer broke, or a message for it was dropped.
    LinkBroken {
        peer: Address,
    },
    Notice {
        epoch: u64,
        worker: WorkerId,
        notice: Notice,
    },
    WorkerExited {
        epoch: u64,
        worker: WorkerId,
        reason: String,
    },
    TaskDone(TaskResult),
    RegisterRead(Result<Option<Bytes>, String>),
    /// After an error, the swap may or may not have happened, or may yet.
    RegisterSwapped(Result<Swapped, String>),
    Command {
        request: u64,
        command: Command,
    },
    /// A reader met a file that is missing or corrupt.
    DamageFound {
        piece: PieceId,
    },
    /// By the agent's own process, since the last such input.
    CpuUsed {
        ns: u64,
    },
}

#[derive(Clone, Debug)]
pub enum Swapped {
    Done,
    Conflict(Option<Bytes>),
}

struct DiskFault {
    reason: String,
    /// The size of the write that failed.
    bytes: usize,
    retry_at: Duration,
}

pub struct Agent {
    config: AgentConfig,
    outbox: Outbox,
    election: Election,
    prober: Prober,
    /// The highest epoch that it has ever taken part in.
    epoch: u64,
    member: Option<Member>,
    newest_manifests: BTreeMap<RunId, CheckpointId>,
    disk_fault: Option<DiskFault>,
    disk_faults: u32,
    damage: Damage,
    next_hello: Duration,
    next_tick: Duration,
}

impl Agent {
    pub fn new(config: AgentConfig, contents: Contents, now: Duration) -> Self {
        Self {
            outbox: Outbox::new(config.address.clone()),
            election: Election::new(config.clone()),
            config,
            prober: Prober::default(),
            epoch: contents.epoch,
            member: None,
            newest_manifests: contents.manifests.into_iter().collect(),
            disk_fault: None,
            disk_faults: 0,
            damage: Damage::default(),
            next_hello: now,
            next_tick: now,
        }
    }

    pub fn poll_output(&mut self) -> Option<AgentOutput> {
        self.outbox.outputs.pop_front()
    }

    /// When to call [`Agent::tick`]. Any input may bring it forward.
    pub fn next_tick(&self) -> Duration {
        let next_poll = self.election.coordinator().and_then(|coordinator| coordinator.next_poll());
        next_poll.map_or(self.next_tick, |next_poll| next_poll.min(self.next_tick))
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.prober.tick(now, &mut self.outbox);
            if let Some(member) = &mut self.member {
                member.tick(now);
            }
            if let Some(fault) = self.disk_fault.as_mut().filter(|fault| now >= fault.retry_at) {
                fault.retry_at = now + DISK_RETRY;
                self.outbox.push(Task::TrySpace { bytes: fault.bytes }.for_epoch(self.epoch));
            }
            self.election.tick(now, &mut self.outbox);
        }
        self.settle(now);
    }

    pub fn handle(&mut self, now: Duration, input: AgentInput) {
        let outbox = &mut self.outbox;
        match input {
            AgentInput::Message { from, message } => self.receive(now, &from, message),
            AgentInput::LinkBroken { peer } => {
                if let Some(member) = &mut self.member {
                    member.link_broke(&peer);
                }
                if let Some(coordinator) = self.election.coordinator_mut() {
                    coordinator.link_broke(&peer);
                }
            }
            AgentInput::Notice { epoch, worker, notice } => {
                if let Some(member) = self.member.as_mut().filter(|member| member.epoch == epoch) {
                    member.hear_worker(worker, notice, outbox);
                }
            }
            AgentInput::WorkerExited { epoch, worker, reason } => {
                if let Some(member) = self.member.as_mut().filter(|member| member.epoch == epoch) {
                    member.hear_worker(worker, Notice::Trouble(format!("it exited: {reason}")), outbox);
                }
            }
            AgentInput::TaskDone(result) => self.take_result(now, result),
            AgentInput::RegisterRead(result) => self.election.take_read(now, result, outbox),
            AgentInput::RegisterSwapped(result) => self.election.take_swap(now, result, outbox),
            AgentInput::Command { request, command } => match self.election.coordinator_mut() {
                Some(coordinator) => coordinator.command(now, request, command, outbox),
                None => outbox.push(AgentOutput::Answer { request, result: Err(Refusal::NotCoordinator) }),
            },
            AgentInput::DamageFound { piece } => self.damage.note_found(piece),
            AgentInput::CpuUsed { ns } => self.member.iter_mut().for_each(|member| member.cpu_ns += ns),
        }
        self.settle(now);
    }

    /// The agent that this one takes to be the coordinator, which may be itself.
    pub fn coordinator(&self) -> Option<&Address> {
        self.election.leader()
    }

    /// What a client may be told of a run. `record` must come from a read begun after the client asked.
    pub fn published(&self, record: &Record, run: RunId) -> Result<Entry, NoAnswer> {
        let is_behind = self.newest_manifests.get(&run).is_some_and(|&newest| record.is_behind(run, newest));
        match (record.entry(run), &record.doubt) {
            (None, Some(doubt)) => Err(NoAnswer::Unsure(doubt.to_string())),
            _ if is_behind => {
                Err(NoAnswer::Unsure("this agent's disk is ahead of the cluster's record".into()))
            }
            (entry, _) => entry.cloned().ok_or(NoAnswer::UnknownRun),
        }
    }

    /// What a client may be told of all the runs. A fresh record may lack some, and a list without them would take
    /// back what was said before.
    pub fn all_published(&self, record: &Record) -> Result<Vec<Entry>, NoAnswer> {
        let unentered = |(&run, &newest): (&RunId, &CheckpointId)| {
            record.entry(run).is_none() && record.is_behind(run, newest)
        };
        if self.newest_manifests.iter().any(unentered) {
            return Err(NoAnswer::Unsure(
                "this agent's disk has a run that the cluster's record lacks".into(),
            ));
        }
        record.runs.iter().map(|entry| self.published(record, entry.run)).collect()
    }

    /// Only the coordinator has an overview, a tile map or a timeline, and only of its latest run.
    pub fn overview(&self) -> Option<Overview> {
        self.election.coordinator()?.telemetry().overview()
    }

    pub fn tile_map(&self) -> Option<TileMap> {
        self.election.coordinator()?.telemetry().tile_map()
    }

    pub fn timeline(&self, run: RunId, from_row: usize) -> &[TimelineRow] {
        self.election.coordinator().map_or(&[], |coordinator| coordinator.telemetry().timeline(run, from_row))
    }

    /// Acts on whatever an input or a tick has made possible, until nothing more follows.
    fn settle(&mut self, now: Duration) {
        let address = self.config.address.clone();
        loop {
            let has_news = self.member.as_mut().is_some_and(Member::take_new_trouble);
            if self.election.take_new_leader() || has_news || now >= self.next_hello {
                self.say_hello(now);
            }
            self.election.advance(now, &mut self.outbox);
            let Some(message) = self.outbox.loopback.pop_front() else { return };
            self.receive(now, &address, message);
        }
    }

    fn say_hello(&mut self, now: Duration) {
        self.next_hello = now + HEARTBEAT;
        let Some(leader) = self.election.leader() else { return };
        let mut manifests: Vec<_> = self.newest_manifests.iter().map(|(&run, &id)| (run, id)).collect();
        manifests.sort_by_key(|&(_, id)| std::cmp::Reverse(id));
        manifests.truncate(REMEMBERED_RUNS);
        let hello = AgentHeartbeat {
            incarnation: self.config.incarnation,
            build: self.config.build,
            cores: self.config.cores,
            epoch: self.epoch,
            manifests,
            disk_fault: self.disk_fault.as_ref().map(|fault| fault.reason.clone()),
            damage: self.damage.report,
            trouble: self.member.as_ref().and_then(|member| member.trouble_for(leader)),
        };
        self.outbox.send(leader, Message::AgentHeartbeat(hello));
    }

    fn receive(&mut self, now: Duration, from: &Address, message: Message) {
        let outbox = &mut self.outbox;
        match message {
            Message::LeaderHeartbeat { term } => self.election.take_pulse(now, from, term, outbox),
            Message::Ping { probe } => outbox.send(from, Message::Pong { probe }),
            Message::Pong { probe } => self.prober.take_pong(probe, from, outbox),
            Message::Probe { probe, timeout, machines } => {
                self.prober.start(now, probe, timeout, from, machines, outbox)
            }
            Message::Gather { epoch, run } if epoch > self.epoch => {
                self.epoch = epoch;
                self.member = Some(Member::new(epoch, run, from.clone(), outbox));
            }
            Message::Gather { .. } => {}
            Message::ToAgent { epoch, body } => {
                if let Some(member) = self.member.as_mut().filter(|member| member.epoch == epoch) {
                    member.receive(now, from, body, outbox);
                }
            }
            Message::AgentHeartbeat(_) | Message::Probed { .. } | Message::ToCoordinator { .. } => {
                if let Some(coordinator) = self.election.coordinator_mut() {
                    coordinator.receive(now, from, message, outbox);
                }
            }
        }
    }

    /// What a chore shows of the disk holds in any epoch. The rest matters only in the chore's own.
    fn take_result(&mut self, now: Duration, TaskResult { epoch, mut outcome }: TaskResult) {
        match &mut outcome {
            TaskOutput::Gathered { run, inventory } => {
                // Taking inventory leaves out damaged manifests, so the newest may be older than was thought.
                if epoch == self.epoch {
                    self.damage.take_stock(*run, &inventory.pieces);
                    self.newest_manifests.remove(run);
                    self.newest_manifests.extend(inventory.manifests.iter().max().map(|&id| (*run, id)));
                }
                if let Some(reason) = inventory.disk_fault.clone() {
                    self.note_disk_fault(now, reason, 0);
                }
                inventory.disk_fault = self.disk_fault.as_ref().map(|fault| fault.reason.clone());
            }
            TaskOutput::ForCoordinator(ToCoordinator::Kept(piece)) => self.damage.note_kept(*piece),
            TaskOutput::ManifestKept { run, id } => {
                let newest = self.newest_manifests.entry(*run).or_default();
                *newest = (*id).max(*newest);
            }
            TaskOutput::DiskFault { reason, bytes } => self.note_disk_fault(now, reason.clone(), *bytes),
            TaskOutput::SpaceFound => self.disk_fault = None,
            _ => {}
        }
        match outcome {
            TaskOutput::Surveyed(survey) => {
                if let Some(coordinator) = self.election.coordinator_mut() {
                    coordinator.take_survey(epoch, survey);
                }
            }
            outcome => {
                if let Some(member) = self.member.as_mut().filter(|member| member.epoch == epoch) {
                    member.take_output(outcome, &mut self.outbox);
                }
            }
        }
    }

    fn note_disk_fault(&mut self, now: Duration, reason: String, bytes: usize) {
        tracing::error!(reason, "the disk refused a write");
        self.disk_faults += u32::from(self.disk_fault.is_none());
        let bytes = bytes.max(self.disk_fault.as_ref().map_or(0, |fault| fault.bytes));
        self.disk_fault =
            Some(DiskFault { reason, bytes, retry_at: now + DISK_RETRY * self.disk_faults.min(12) });
    }
}
