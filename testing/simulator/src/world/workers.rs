//! Worker processes, with their inboxes and the pipes to their agents.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tidewarp_agent::{AgentInput, Usage};
use tidewarp_balance::HostSample;
use tidewarp_checkpoint::EpochId;
use tidewarp_messages::{Poll, encode};
use tidewarp_model::{Call, Pulse, Time, WorkerId};
use tidewarp_worker::{
    Assignment, Frame, Host, Notice, Origin, Packet, Rest, Stamp, Worker, WorkerOutput, last_turn,
};

use super::machine::{Life, MachineId};
use super::network::open;
use super::relays::RelayId;
use super::{Event, World};
use crate::streams::Streams;
use crate::{FIRST_SEED_OF_SMALL_RUNS, Hop, Mark};

/// Never used twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pid(u32);

pub struct Workers {
    processes: Vec<WorkerProcess>,
    orders: Streams<Pid, Arc<Poll>>,
    /// The packets of each slice of work, which appear when the worker's clock says that it ends.
    posts: Streams<Pid, Vec<u8>>,
    held_frames: Streams<(Pid, WorkerId), (Origin, Vec<u8>)>,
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
    /// By its own agent.
    pub is_frozen: bool,
    pub relay: RelayId,
    agent: Life,
    inbox: Vec<(WorkerId, Vec<u8>)>,
    /// By sender, the sequence of the last frame to come.
    last_frames: BTreeMap<WorkerId, u64>,
    round: u64,
    clock: Clock,
    work_at: Duration,
    gives_way: bool,
}

/// A worker's view of time, which runs ahead of the world's while the worker is busy.
struct Clock {
    /// What the worker has sent in the midst of a call.
    sent: VecDeque<Notice>,
    now: Duration,
    woken_at: Stamp,
    position: Time,
    /// As its siblings stood when it was called.
    last_turn: Time,
    work_time: Duration,
    cores: u32,
    sampled_at: Duration,
    busy: Duration,
    busy_in_all: Duration,
    pulse: (Arc<AtomicU64>, Pulse),
    /// The number of the last call that has been paid for, and what each takes.
    call: u32,
    call_time: Duration,
}

impl WorkerProcess {
    pub fn usage(&self, now: Duration) -> Usage {
        let still_to_come = self.clock.now.saturating_sub(now);
        Usage {
            cpu: self.clock.busy_in_all.saturating_sub(still_to_come),
            is_asleep: still_to_come.is_zero()
                && !self.is_frozen
                && now >= self.paused_until.max(self.starved_until),
            ..Usage::default()
        }
    }

    fn poll_output(&mut self) -> Option<WorkerOutput> {
        self.clock.sent.pop_front().map(WorkerOutput::Notice).or_else(|| self.state.as_mut()?.poll_output())
    }

    pub fn is_asleep(&self) -> bool {
        self.work_at > self.clock.now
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
        self.glance()
    }

    fn glance(&mut self) -> Duration {
        let call = Call::shown_by(&self.pulse.0).number;
        let calls = call.wrapping_sub(std::mem::replace(&mut self.call, call));
        self.spend(self.call_time * calls);
        self.now
    }

    fn pulse(&self) -> Option<&Pulse> {
        Some(&self.pulse.1)
    }

    fn send_now(&mut self, notice: Notice) {
        self.sent.push_back(notice);
    }

    fn stamp(&mut self) -> Stamp {
        Stamp { wall: self.now, cpu: self.busy_in_all }
    }

    fn woken_at(&mut self) -> Stamp {
        self.woken_at
    }

    fn take_turn(&mut self, position: Time) -> bool {
        self.position = position;
        position <= self.last_turn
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
        Self {
            processes: Vec::new(),
            orders: Streams::new(),
            posts: Streams::new(),
            held_frames: Streams::new(),
            notices: Streams::new(),
            scripted: None,
        }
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
        let Some(relay) = self.relay_for(agent, &assignment) else { return };
        let (pid, machine) = (Pid(self.workers.processes.len() as u32), &mut self.machines[agent.machine]);
        let (epoch, id) = (assignment.epoch, assignment.worker);
        let (assignment, now) = (self.network.carry(assignment), self.now + self.rng.millis(1..30));
        let word = Arc::<AtomicU64>::default();
        let mut clock = Clock {
            pulse: (word.clone(), Pulse::within(word, |word| word)),
            call: 0,
            call_time: Duration::ZERO,
            sent: VecDeque::new(),
            now,
            woken_at: Stamp::default(),
            position: 0,
            last_turn: Time::MAX,
            work_time: machine.work_time,
            cores: self.plan.cluster.cores,
            sampled_at: now,
            busy: Duration::ZERO,
            busy_in_all: Duration::ZERO,
        };
        let slowly = self.plan.seed >= FIRST_SEED_OF_SMALL_RUNS && self.plan.settings.workers == Some(1);
        let loading =
            self.script.time_to_load() + if slowly { self.rng.millis(0..8000) } else { Duration::ZERO };
        clock.spend(loading);
        let worker = Worker::new(assignment, &self.catalog, &mut clock).expect("a worker loads");
        clock.glance();
        clock.call_time = self.script.time_for_a_call();
        machine.workers.insert((epoch, id), pid);
        self.relays[relay].workers.insert(id, pid);
        self.workers.processes.push(WorkerProcess {
            state: Some(Box::new(worker)),
            machine: agent.machine,
            epoch,
            id,
            paused_until: Duration::ZERO,
            starved_until: machine.starved_until,
            is_frozen: false,
            relay,
            agent,
            inbox: Vec::new(),
            last_frames: BTreeMap::new(),
            round: 0,
            clock,
            work_at: Duration::MAX,
            gives_way: false,
        });
        self.drive(pid, |_, _| Rest::None);
        let machine = &self.machines[agent.machine];
        if self.now < machine.workers_crash_until.max(machine.workers_doomed_until) {
            self.kill_worker(pid);
        } else if self.now < machine.memory_scarce_until && self.is_beside_another_run(pid) {
            let WorkerProcess { epoch, id: worker, .. } = self.workers[pid];
            self.notify(pid, AgentInput::Notice { epoch, worker, notice: Notice::OutOfMemory });
            self.kill_worker(pid);
        }
    }

    pub(super) fn pause_workers(&mut self, machine: MachineId, epoch: EpochId, is_paused: bool) {
        if is_paused {
            self.check_pause(machine, epoch);
        }
        self.workers_on(machine, Some(epoch))
            .into_iter()
            .for_each(|pid| self.workers[pid].is_frozen = is_paused);
    }

    fn is_beside_another_run(&self, pid: Pid) -> bool {
        let run_of = |pid: Pid| self.checker.run_of_epoch[&self.workers[pid].epoch];
        let mut fellows = self.machines[self.workers[pid].machine].workers.values();
        fellows.any(|&other| self.workers[other].state.is_some() && run_of(other) != run_of(pid))
    }

    /// Those of one epoch, or all.
    fn workers_on(&self, machine: MachineId, epoch: Option<EpochId>) -> Vec<Pid> {
        let all = self.machines[machine].workers.values().copied();
        all.filter(|&pid| epoch.is_none_or(|epoch| self.workers[pid].epoch == epoch)).collect()
    }

    pub(super) fn stop_workers(&mut self, machine: MachineId, epoch: Option<EpochId>, has_power: bool) {
        for pid in self.workers_on(machine, epoch) {
            self.machines[machine].workers.retain(|_, other| *other != pid);
            self.relays[self.workers[pid].relay].workers.remove(&self.workers[pid].id);
            self.workers.notices.empty(pid);
            self.workers[pid].state = None;
        }
        self.stop_relays(machine, epoch, has_power);
    }

    pub(super) fn kill_worker(&mut self, pid: Pid) {
        let WorkerProcess { epoch, id: worker, .. } = self.workers[pid];
        self.workers[pid].state = None;
        self.notify(pid, AgentInput::WorkerExited { epoch, worker, reason: "killed".into() });
    }

    pub(super) fn poll_workers(&mut self, machine: MachineId, epoch: EpochId, mut poll: Arc<Poll>) {
        let pids = self.workers_on(machine, Some(epoch));
        self.mark_times(
            Mark::RunsOverlap,
            (!pids.is_empty() && pids.len() < self.machines[machine].workers.len()).into(),
        );
        for (slot, pid) in pids.into_iter().enumerate() {
            if slot == 0 {
                self.check_gvt(epoch, &poll);
                self.mark_plan(&poll);
                poll = self.with_scripted_moves(epoch, &poll);
            }
            let due = self.now + self.latency(machine, machine);
            if self.workers.orders.push(pid, due, self.network.carry(poll.clone())) {
                self.calendar.add(due, Event::Orders(pid));
            }
        }
    }

    fn mark_plan(&mut self, poll: &Poll) {
        if poll.moves.len() > self.plan.subject.truth.spec.tiles() as usize / 2 && self.plan.has_grid() {
            self.mark(Mark::NewGrid);
        } else if !poll.moves.is_empty()
            && self.plan.has_grid()
            && !self.story.marks.contains_key(&Mark::NewGrid)
        {
            self.mark(Mark::Loan);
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
        let (poll, next) = self.workers.orders.pop(pid);
        self.follow_on(next, Event::Orders(pid));
        let Some(poll) = poll else { return };
        self.read_inbox(pid);
        self.workers[pid].round = poll.round;
        self.drive(pid, |worker, clock| {
            worker.handle_poll(&poll, clock);
            Rest::None
        });
    }

    pub(super) fn deliver_notice(&mut self, pid: Pid) {
        let (input, next) = self.workers.notices.pop(pid);
        self.follow_on(next, Event::Notices(pid));
        input.into_iter().for_each(|input| self.input(self.workers[pid].agent, *input));
    }

    pub(super) fn deliver_post(&mut self, pid: Pid) {
        let (packets, next) = self.workers.posts.pop(pid);
        self.follow_on(next, Event::Posts(pid));
        packets.into_iter().for_each(|packets| self.post(pid, &packets));
    }

    pub(super) fn put_in_inbox(&mut self, relay: RelayId, packet: Packet) {
        let Some(&pid) = self.relays[relay].workers.get(&packet.to) else { return };
        let Packet { origin: origin @ Origin { from, .. }, to, frame } = packet;
        if self.workers.held_frames.peek((pid, from)).is_none()
            && self.script.admits(Hop { from, to }, &open(frame))
        {
            self.admit_frame(pid, origin, frame.into());
        } else if self.workers.held_frames.push((pid, from), self.now, (origin, frame.into())) {
            self.after(self.plan.cluster.latency, Event::HeldFrames(pid, from));
        }
    }

    pub(super) fn deliver_held_frame(&mut self, pid: Pid, from: WorkerId) {
        let (hop, first) =
            (Hop { from, to: self.workers[pid].id }, self.workers.held_frames.peek((pid, from)));
        if first.is_some_and(|(_, (_, frame))| !self.script.admits(hop, &open(frame))) {
            return self.after(self.plan.cluster.latency, Event::HeldFrames(pid, from));
        }
        let (first, next) = self.workers.held_frames.pop((pid, from));
        self.follow_on(next, Event::HeldFrames(pid, from));
        first.into_iter().for_each(|(origin, frame)| self.admit_frame(pid, origin, frame));
    }

    fn admit_frame(&mut self, pid: Pid, origin: Origin, frame: Vec<u8>) {
        let WorkerProcess { state: Some(worker), id, inbox, last_frames, gives_way, .. } =
            &mut self.workers[pid]
        else {
            return;
        };
        let (sequence, wakes) =
            (open(&frame).sequence, origin.wakes(gives_way.then_some(*id).or(worker.awaited())));
        let was_overtaken = last_frames.insert(origin.from, sequence) > Some(sequence);
        inbox.push((origin.from, frame));
        self.mark_times(Mark::FrameOvertook, was_overtaken.into());
        if wakes {
            self.drive(pid, |_, _| Rest::None);
        } else {
            self.mark(Mark::FrameLeftInInbox);
        }
    }

    fn read_inbox(&mut self, pid: Pid) {
        for (from, bytes) in std::mem::take(&mut self.workers[pid].inbox) {
            let frame = open(&bytes);
            self.mark_times(
                Mark::EarlyTile,
                (!frame.tiles.is_empty() && frame.colour > self.workers[pid].round).into(),
            );
            let tiles_shipped = self.drive(pid, |worker, clock| {
                worker.handle_frame(from, &bytes, clock);
                Rest::None
            });
            self.mark_times(Mark::TilePassedOn, tiles_shipped);
        }
    }

    pub(super) fn work(&mut self, pid: Pid) {
        if self.workers[pid].work_at <= self.now {
            self.read_inbox(pid);
            self.workers[pid].work_at = Duration::MAX;
            let mut gives_way = false;
            self.workers[pid].clock.last_turn = self.last_turn_beside(pid);
            self.drive(pid, |worker, clock| {
                let rest = worker.work(clock);
                (gives_way, clock.position) = (rest == Rest::UntilTurn, worker.position());
                rest
            });
            self.workers[pid].gives_way = gives_way;
            self.mark_times(Mark::GaveWay, gives_way.into());
            self.pass_on_turn(pid);
        }
    }

    /// Those that share its memory, itself among them.
    fn workers_beside(&self, pid: Pid) -> Vec<Pid> {
        self.relays[self.workers[pid].relay].workers.values().copied().collect()
    }

    fn last_turn_beside(&self, pid: Pid) -> Time {
        let others = self
            .workers_beside(pid)
            .into_iter()
            .filter(|&other| other != pid)
            .map(|other| &self.workers[other]);
        let ready = others.filter(|other| other.gives_way || !other.is_asleep());
        last_turn(
            &mut Vec::from_iter(ready.map(|other| other.clock.position)),
            self.plan.cluster.cores as usize,
        )
    }

    fn pass_on_turn(&mut self, pid: Pid) {
        for other in self.workers_beside(pid) {
            if self.workers[other].gives_way
                && self.workers[other].clock.position <= self.last_turn_beside(other)
            {
                self.drive(other, |_, _| Rest::None);
            }
        }
    }

    /// Calls into a worker, sends what it says, and gives the number of tiles that it shipped.
    fn drive(&mut self, pid: Pid, call: impl FnOnce(&mut Worker, &mut Clock) -> Rest) -> u64 {
        let WorkerProcess { state: Some(worker), clock, work_at, .. } = &mut self.workers[pid] else {
            return 0;
        };
        if clock.now < self.now {
            clock.now = self.now;
            clock.woken_at = clock.stamp();
        }
        let due = match call(worker, clock) {
            Rest::None => clock.now,
            Rest::Until(time) => clock.now.max(time),
            Rest::UntilInput | Rest::UntilTurn => Duration::MAX,
        };
        if due < *work_at {
            *work_at = due;
            self.calendar.add(due, Event::Work(pid));
        }
        let (mut tiles, mut packets) = (0, Vec::new());
        while let Some(output) = self.workers[pid].poll_output() {
            match output {
                WorkerOutput::Frame { to, bytes, is_urgent } => {
                    let origin = Origin { from: self.workers[pid].id, is_urgent };
                    tiles += self.write_packet(Packet { origin, to, frame: &bytes }, &mut packets);
                }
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
        let due = self.workers[pid].clock.now;
        if !packets.is_empty() && self.workers.posts.push(pid, due, packets) {
            self.calendar.add(due, Event::Posts(pid));
        }
        self.mark_times(Mark::Migration, tiles);
        tiles
    }

    /// Gives the number of tiles in it.
    fn write_packet(&mut self, packet: Packet, packets: &mut Vec<u8>) -> u64 {
        let frame = open(packet.frame);
        let tiles = frame.tiles.len() as u64;
        match self.script.sent(Hop { from: packet.origin.from, to: packet.to }, &frame) {
            Some(events) => {
                Packet { frame: &encode(&Frame { events: &events, ..frame }), ..packet }.append_to(packets)
            }
            None => packet.append_to(packets),
        }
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
            Notice::Rows(_) => self.mark(Mark::RowsSentAhead),
            Notice::TileEnd(..) => self.mark(Mark::TileSavedInPieces),
            Notice::Trouble(reason) => panic!("a worker failed: {reason}"),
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
