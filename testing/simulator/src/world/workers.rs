//! Worker processes, and the pipes between them and their agents.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_balance::HostSample;
use tidewarp_checkpoint::EpochId;
use tidewarp_model::WorkerId;
use tidewarp_protocol::{
    AgentInput, Assignment, Frame, Host, Notice, Order, Poll, Rest, Usage, Worker, WorkerOutput, encode,
};

use super::machine::{Life, MachineId, machine_at};
use super::network::{Channel, open};
use super::{Event, World};
use crate::streams::Streams;
use crate::{Hop, Mark};

/// Never used twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pid(u32);

pub struct Workers {
    processes: Vec<WorkerProcess>,
    orders: Streams<Pid, Order>,
    notices: Streams<Pid, Box<AgentInput>>,
    /// The latest poll, and its epoch, with the script's moves in it.
    scripted: Option<(EpochId, Arc<Poll>)>,
}

pub struct WorkerProcess {
    /// `None` once it is dead.
    pub state: Option<Box<Worker>>,
    pub machine: MachineId,
    pub epoch: EpochId,
    pub id: WorkerId,
    pub paused_until: Duration,
    pub starved_until: Duration,
    /// Peers that it can send nothing more to.
    pub broken: BTreeSet<WorkerId>,
    agent: Life,
    channels: BTreeMap<WorkerId, Channel>,
    round: u64,
    clock: Clock,
    work_at: Duration,
}

/// A worker's view of time, which runs ahead of the world's while the worker is busy.
struct Clock {
    now: Duration,
    work_time: Duration,
    cores: u32,
    sampled_at: Duration,
    busy: Duration,
    busy_in_all: Duration,
}

impl WorkerProcess {
    pub fn usage(&self, now: Duration) -> Usage {
        let still_to_come = self.clock.now.saturating_sub(now);
        Usage {
            cpu: self.clock.busy_in_all.saturating_sub(still_to_come),
            is_asleep: still_to_come.is_zero() && now >= self.paused_until.max(self.starved_until),
        }
    }

    pub fn compute(&mut self, now: Duration, time: Duration) {
        self.clock.now = self.clock.now.max(now);
        self.clock.spend(time);
    }
}

impl Clock {
    fn spend(&mut self, time: Duration) {
        (self.busy, self.busy_in_all, self.now) =
            (self.busy + time, self.busy_in_all + time, self.now + time);
    }
}

impl Host for Clock {
    fn now(&mut self) -> Duration {
        self.spend(self.work_time);
        self.now
    }

    fn sample(&mut self) -> HostSample {
        let wall = self.now - std::mem::replace(&mut self.sampled_at, self.now);
        let (wall_ns, cpu_ns) = (wall.as_nanos() as u64, std::mem::take(&mut self.busy).as_nanos() as u64);
        let speed = self.work_time.as_secs_f32().recip();
        HostSample {
            wall_ns,
            cpu_ns,
            machine_idle_ns: wall_ns - cpu_ns,
            cores: self.cores,
            speed,
            ..Default::default()
        }
    }

    fn resident_bytes(&mut self) -> (u64, u64) {
        (0, 0)
    }

    fn release_free_memory(&mut self) {}

    fn buffered_bytes(&mut self) -> u64 {
        0
    }
}

impl Workers {
    pub fn new() -> Self {
        Self { processes: Vec::new(), orders: Streams::new(), notices: Streams::new(), scripted: None }
    }
}

impl Index<Pid> for Workers {
    type Output = WorkerProcess;

    fn index(&self, pid: Pid) -> &WorkerProcess {
        &self.processes[pid.0 as usize]
    }
}

impl IndexMut<Pid> for Workers {
    fn index_mut(&mut self, pid: Pid) -> &mut WorkerProcess {
        &mut self.processes[pid.0 as usize]
    }
}

impl World<'_> {
    pub(super) fn start_worker(&mut self, agent: Life, assignment: Assignment) {
        let (pid, machine) = (Pid(self.workers.processes.len() as u32), &mut self.machines[agent.machine]);
        let (epoch, id) = (assignment.epoch, assignment.worker);
        let port = (0..u16::MAX).find(|port| !machine.workers.contains_key(port)).expect("a port is free");
        let worker =
            Worker::new(self.network.carry(assignment), &self.catalog, port).expect("a worker loads");
        let now = self.now + self.rng.millis(1..30);
        machine.workers.insert(port, pid);
        self.workers.processes.push(WorkerProcess {
            state: Some(Box::new(worker)),
            machine: agent.machine,
            epoch,
            id,
            paused_until: Duration::ZERO,
            starved_until: machine.starved_until,
            broken: BTreeSet::new(),
            agent,
            channels: BTreeMap::new(),
            round: 0,
            clock: Clock {
                now,
                work_time: machine.work_time,
                cores: self.plan.cluster.cores,
                sampled_at: now,
                busy: Duration::ZERO,
                busy_in_all: Duration::ZERO,
            },
            work_at: Duration::MAX,
        });
        self.drive(pid, |_, _| Rest::None);
        if self.now < self.machines[agent.machine].workers_crash_until {
            self.kill_worker(pid);
        }
    }

    /// Those of one epoch, or all.
    fn workers_on(&self, machine: MachineId, epoch: Option<EpochId>) -> Vec<Pid> {
        let all = self.machines[machine].workers.values().copied();
        all.filter(|&pid| epoch.is_none_or(|epoch| self.workers[pid].epoch == epoch)).collect()
    }

    pub(super) fn stop_workers(&mut self, machine: MachineId, epoch: Option<EpochId>, has_power: bool) {
        for pid in self.workers_on(machine, epoch) {
            self.machines[machine].workers.retain(|_, other| *other != pid);
            self.workers.notices.empty(pid);
            self.end_worker(pid, has_power);
        }
    }

    pub(super) fn kill_worker(&mut self, pid: Pid) {
        let WorkerProcess { epoch, id: worker, .. } = self.workers[pid];
        self.end_worker(pid, true);
        self.notify(pid, AgentInput::WorkerExited { epoch, worker, reason: "killed".into() });
    }

    fn end_worker(&mut self, pid: Pid, has_power: bool) {
        self.workers[pid].state = None;
        for channel in std::mem::take(&mut self.workers[pid].channels).into_values().filter(|_| has_power) {
            self.send_frame(channel, self.now, None);
        }
    }

    pub(super) fn order_workers(&mut self, machine: MachineId, epoch: EpochId, mut order: Order) {
        let pids = self.workers_on(machine, Some(epoch));
        self.mark_times(
            Mark::RunsOverlap,
            (!pids.is_empty() && pids.len() < self.machines[machine].workers.len()).into(),
        );
        for (slot, pid) in pids.into_iter().enumerate() {
            if let (Order::Poll(poll), 0) = (&mut order, slot) {
                self.check_gvt(self.workers[pid].epoch, poll);
                *poll = self.with_scripted_moves(self.workers[pid].epoch, poll);
            }
            let due = self.now + self.latency(machine, machine);
            if self.workers.orders.push(pid, due, self.network.carry(order.clone())) {
                self.calendar.add(due, Event::Orders(pid));
            }
        }
    }

    fn with_scripted_moves(&mut self, epoch: EpochId, poll: &Arc<Poll>) -> Arc<Poll> {
        if let Some((_, same)) =
            self.workers.scripted.as_ref().filter(|(of, it)| (*of, it.round) == (epoch, poll.round))
        {
            return same.clone();
        }
        let mut poll = poll.clone();
        let moves = if poll.cut.is_none() { self.script.moves(&poll) } else { Vec::new() };
        if !moves.is_empty() {
            Arc::make_mut(&mut poll).moves.extend(moves);
        }
        self.workers.scripted.insert((epoch, poll)).1.clone()
    }

    pub(super) fn deliver_order(&mut self, pid: Pid) {
        let (order, next) = self.workers.orders.pop(pid);
        self.follow_on(next, Event::Orders(pid));
        let Some(order) = order else { return };
        if let Order::Poll(poll) = &order {
            self.workers[pid].round = poll.round;
        }
        self.drive(pid, |worker, clock| {
            worker.handle_order(order, clock);
            Rest::None
        });
    }

    pub(super) fn deliver_notice(&mut self, pid: Pid) {
        let (input, next) = self.workers.notices.pop(pid);
        self.follow_on(next, Event::Notices(pid));
        input.into_iter().for_each(|input| self.input(self.workers[pid].agent, *input));
    }

    pub(super) fn take_frame(&mut self, pid: Pid, from: WorkerId, bytes: &[u8]) {
        let (frame, WorkerProcess { epoch, round, .. }) = (open(bytes), &self.workers[pid]);
        let (is_old, is_early) = (frame.epoch < *epoch, !frame.tiles.is_empty() && frame.colour > *round);
        self.mark_times(Mark::FrameFromOldEpoch, is_old.into());
        self.mark_times(Mark::EarlyTile, (is_early && !is_old).into());
        let tiles_shipped = self.drive(pid, |worker, _| {
            worker.handle_frame(from, bytes);
            Rest::None
        });
        self.mark_times(Mark::TilePassedOn, tiles_shipped);
    }

    pub(super) fn lose_channel(&mut self, pid: Pid, peer: WorkerId) {
        self.drive(pid, |worker, _| {
            worker.handle_broken_channel(peer);
            Rest::None
        });
    }

    pub(super) fn work(&mut self, pid: Pid) {
        if self.workers[pid].work_at <= self.now {
            self.workers[pid].work_at = Duration::MAX;
            self.drive(pid, |worker, clock| worker.work(clock));
        }
    }

    /// Calls into a worker, sends what it says, and gives the number of tiles that it shipped.
    fn drive(&mut self, pid: Pid, call: impl FnOnce(&mut Worker, &mut Clock) -> Rest) -> u64 {
        let WorkerProcess { state: Some(worker), clock, work_at, .. } = &mut self.workers[pid] else {
            return 0;
        };
        clock.now = clock.now.max(self.now);
        let due = match call(worker, clock) {
            Rest::None => clock.now,
            Rest::Until(time) => clock.now.max(time),
            Rest::UntilInput => Duration::MAX,
        };
        if due < *work_at {
            *work_at = due;
            self.calendar.add(due, Event::Work(pid));
        }
        let mut tiles = 0;
        while let Some(output) = self.workers[pid].state.as_mut().and_then(|worker| worker.poll_output()) {
            match output {
                WorkerOutput::Frame { to, bytes, .. } => tiles += self.post_frame(pid, to, bytes),
                WorkerOutput::Notice(notice) => {
                    self.read_notice(self.workers[pid].epoch, &notice);
                    let WorkerProcess { epoch, id: worker, .. } = self.workers[pid];
                    self.notify(
                        pid,
                        AgentInput::Notice { epoch, worker, notice: self.network.carry(notice) },
                    );
                }
            }
        }
        self.mark_times(Mark::Migration, tiles);
        tiles
    }

    fn post_frame(&mut self, pid: Pid, peer: WorkerId, mut bytes: Vec<u8>) -> u64 {
        let process = &mut self.workers[pid];
        let Some(worker) = process.state.as_ref().filter(|_| !process.broken.contains(&peer)) else {
            return 0;
        };
        let channel = *process.channels.entry(peer).or_insert_with(|| {
            let (address, port) = worker.endpoint(peer).expect("a worker knows where its frames go");
            Channel { from: pid, peer, machine: machine_at(address), port }
        });
        let (frame, at) = (open(&bytes), process.clock.now);
        let tiles = frame.tiles.len() as u64;
        if let Some(events) = self.script.sent(Hop { from: process.id, to: peer }, &frame) {
            bytes = encode(&Frame { events: &events, ..frame });
        }
        self.send_frame(channel, at, Some(bytes));
        tiles
    }

    fn read_notice(&mut self, epoch: EpochId, notice: &Notice) {
        match notice {
            Notice::Report(report) => {
                self.note_report(epoch, report);
                self.mark_times(Mark::Rollback, report.counters.rollbacks);
                self.mark_times(Mark::AntiMessage, report.counters.anti_messages);
                self.mark_times(Mark::Forwarding, report.counters.forwarded_messages);
                self.mark_times(Mark::Retreat, report.counters.retreats);
                self.mark_times(Mark::CutForMemory, report.wants_cut.into());
            }
            Notice::Trouble(reason) => assert!(reason.ends_with("broke"), "a worker failed: {reason}"),
            _ => {}
        }
    }

    fn notify(&mut self, pid: Pid, input: AgentInput) {
        let machine = self.workers[pid].machine;
        let due = self.workers[pid].clock.now.max(self.now) + self.latency(machine, machine);
        if self.workers.notices.push(pid, due, Box::new(input)) {
            self.calendar.add(due, Event::Notices(pid));
        }
    }
}
