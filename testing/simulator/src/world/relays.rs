//! Each machine's relay, and the channels between relays. Like TCP, a channel waits out a short partition and breaks in
//! a long one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::EpochId;
use tidewarp_model::WorkerId;
use tidewarp_worker::{
    Assignment, Notice, OVERDUE_BATCH, Packet, Rank, Relay, RelayFailure, RelayGreeting, Transmit,
    is_batch_ready,
};

use super::machine::{Life, MachineId, machine_at};
use super::network::{RETRANSMISSION, open};
use super::workers::Pid;
use super::{Event, World};
use crate::Mark;
use crate::rng::Rng;
use crate::streams::Streams;

/// Never used twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RelayId(u32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Channel {
    from: RelayId,
    to: Rank,
    pub machine: MachineId,
}

pub struct Relays {
    threads: Vec<RelayThread>,
    /// By epoch and head. One may be asked for before the head's own workers start.
    by_head: BTreeMap<(EpochId, MachineId), RelayId>,
    /// `None` closes the channel.
    channels: Streams<Channel, Option<Vec<u8>>>,
    /// How long a channel outlasts a partition.
    patience: Duration,
    /// Some seeds make it small, so that relays often have to wait for each other.
    most_bytes: usize,
}

pub struct RelayThread {
    /// `None` once it has ended.
    state: Option<Relay>,
    pub agent: Life,
    epoch: EpochId,
    rank: Rank,
    /// All that share its memory, whichever agents they belong to, and those of them that are there.
    local_workers: Range<WorkerId>,
    pub workers: BTreeMap<WorkerId, Pid>,
    is_crowded: bool,
    has_started: bool,
    batch: Option<Batch>,
    /// With the bytes that are on their way.
    channels: BTreeMap<Channel, usize>,
    turn_at: Duration,
}

/// What the workers have posted in shared memory.
struct Batch {
    began: Duration,
    bytes: Vec<u8>,
    posters: BTreeSet<Pid>,
    is_ready: bool,
}

impl Relays {
    pub fn new(rng: &mut Rng) -> Self {
        Self {
            threads: Vec::new(),
            by_head: BTreeMap::new(),
            channels: Streams::new(),
            patience: Duration::from_millis(rng.pick(&[300, 8000, 60_000])),
            most_bytes: rng.pick(&[16 << 20, 16 << 20, 2 << 10]),
        }
    }
}

impl Index<RelayId> for Relays {
    type Output = RelayThread;

    fn index(&self, id: RelayId) -> &RelayThread {
        &self.threads[id.0 as usize]
    }
}

impl IndexMut<RelayId> for Relays {
    fn index_mut(&mut self, id: RelayId) -> &mut RelayThread {
        &mut self.threads[id.0 as usize]
    }
}

impl World<'_> {
    /// The first worker of a computer in an epoch makes it. A sibling gets none if its head has ended.
    pub(super) fn relay_for(&mut self, agent: Life, assignment: &Assignment) -> Option<RelayId> {
        let &Assignment { epoch, worker, .. } = assignment;
        let Some(siblings) = assignment.other_head() else {
            let id = self.relay_of(agent, assignment);
            self.machines[agent.machine].relays.insert(epoch, id);
            return Some(id);
        };
        let head = machine_at(&siblings.head);
        assert!(
            self.are_on_one_computer(agent.machine, head),
            "m{} cannot share memory with m{head}",
            agent.machine
        );
        let life =
            self.machines[head].life().filter(|_| self.machines[head].incarnation == siblings.incarnation);
        self.mark(if life.is_some() { Mark::SharedRelay } else { Mark::HeadGone });
        if life.is_none() {
            let notice = Notice::RelayFailed(RelayFailure::ChannelBroke(siblings.head.clone()));
            self.tell(Duration::ZERO, agent, AgentInput::Notice { epoch, worker, notice });
        }
        Some(self.relay_of(life?, assignment))
    }

    fn relay_of(&mut self, agent: Life, assignment: &Assignment) -> RelayId {
        if let Some(&id) = self.relays.by_head.get(&(assignment.epoch, agent.machine)) {
            return id;
        }
        let (id, relays) = (RelayId(self.relays.threads.len() as u32), &self.machines[agent.machine].relays);
        let relay = Relay::new(assignment, self.relays.most_bytes);
        let thread = RelayThread {
            rank: relay.rank(),
            state: Some(relay),
            agent,
            epoch: assignment.epoch,
            local_workers: assignment.local_workers(),
            workers: BTreeMap::new(),
            is_crowded: !relays.is_empty() || assignment.busy_threads() > self.plan.cluster.cores as usize,
            has_started: false,
            batch: None,
            channels: BTreeMap::new(),
            turn_at: Duration::MAX,
        };
        self.relays.threads.push(thread);
        self.relays.by_head.insert((assignment.epoch, agent.machine), id);
        id
    }

    /// That of one epoch, or all.
    pub(super) fn stop_relays(&mut self, machine: MachineId, epoch: Option<EpochId>, has_power: bool) {
        let stopped = self.machines[machine].relays.extract_if(.., |of, _| epoch.is_none_or(|it| it == *of));
        Vec::from_iter(stopped).into_iter().for_each(|(_, id)| self.end_relay(id, has_power));
    }

    fn end_relay(&mut self, id: RelayId, has_power: bool) {
        self.relays[id].state = None;
        for channel in std::mem::take(&mut self.relays[id].channels).into_keys().filter(|_| has_power) {
            self.send_on(channel, None);
        }
    }

    fn fail_relay(&mut self, id: RelayId, failure: RelayFailure) {
        assert!(!matches!(failure, RelayFailure::Other(_)), "a relay failed: {failure:?}");
        let RelayThread { agent, epoch, local_workers: Range { start: worker, .. }, .. } = self.relays[id];
        self.relays[id].state = None;
        self.tell(
            Duration::ZERO,
            agent,
            AgentInput::Notice { epoch, worker, notice: Notice::RelayFailed(failure) },
        );
    }

    pub(super) fn start_relay(&mut self, machine: MachineId, epoch: EpochId) {
        let Some(&id) = self.machines[machine].relays.get(&epoch) else { return };
        self.relays[id].state.iter_mut().for_each(Relay::start);
        self.relays[id].has_started = true;
        self.wake_relay(id, self.now);
    }

    /// Takes what a worker has written to shared memory at the end of a slice of work.
    pub(super) fn post(&mut self, pid: Pid, bytes: &[u8]) {
        let (id, now) = (self.workers[pid].relay, self.now);
        let mut is_urgent = false;
        Packet::split(bytes, &mut |packet| {
            if self.relays[id].local_workers.contains(&packet.to) {
                return self.put_in_inbox(id, packet);
            }
            let begin = || Batch { began: now, bytes: Vec::new(), posters: BTreeSet::new(), is_ready: false };
            let batch = self.relays[id].batch.get_or_insert_with(begin);
            packet.append_to(&mut batch.bytes);
            batch.posters.insert(pid);
            is_urgent |= packet.origin.is_urgent;
        });
        self.wake_relay_if_ready(id, is_urgent);
    }

    fn wake_relay_if_ready(&mut self, id: RelayId, is_urgent: bool) {
        let RelayThread { batch: Some(batch), workers, is_crowded, .. } = &mut self.relays[id] else {
            return;
        };
        let have_posted = workers.values().map(|pid| batch.posters.contains(pid));
        batch.is_ready |= is_batch_ready(*is_crowded, is_urgent, have_posted);
        let due = if batch.is_ready { self.now } else { batch.began + OVERDUE_BATCH };
        self.wake_relay(id, due);
    }

    fn wake_relay(&mut self, id: RelayId, due: Duration) {
        if due < self.relays[id].turn_at {
            self.relays[id].turn_at = due;
            self.calendar.add(due.max(self.now), Event::Relay(id));
        }
    }

    pub(super) fn turn_relay(&mut self, id: RelayId) {
        let (now, thread) = (self.now, &mut self.relays[id]);
        let Some(relay) = thread.state.as_mut().filter(|_| thread.turn_at <= now) else { return };
        thread.turn_at = Duration::MAX;
        relay.note_backlog(0, thread.channels.iter().map(|(channel, &bytes)| (channel.to, bytes)));
        let is_due = |batch: &mut Batch| batch.is_ready || now >= batch.began + OVERDUE_BATCH;
        if let Some(batch) = thread.batch.take_if(|batch| is_due(batch) && relay.takes_from_workers()) {
            Packet::split(&batch.bytes, &mut |packet| {
                relay.handle_posted(packet).expect("the worker exists")
            });
            relay.end_batch(now);
        }
        let is_held = thread.batch.as_mut().is_some_and(is_due);
        let mut transmits = Vec::new();
        while let Some(Transmit { to, address, bytes }) = relay.poll_transmit(now) {
            let channel = Channel { from: id, to, machine: machine_at(address) };
            *thread.channels.entry(channel).or_default() += bytes.len();
            transmits.push((channel, bytes));
        }
        let next_look = |batch: &Batch| if is_held { now } else { batch.began } + OVERDUE_BATCH;
        let due = relay.next_transmit().into_iter().chain(thread.batch.as_ref().map(next_look)).min();
        self.wake_relay(id, due.unwrap_or(Duration::MAX));
        self.mark_times(Mark::RelayFull, is_held.into());
        transmits.into_iter().for_each(|(channel, bytes)| self.send_on(channel, Some(bytes)));
    }

    fn send_on(&mut self, channel: Channel, bytes: Option<Vec<u8>>) {
        let due = self.now + self.latency(self.relays[channel.from].agent.machine, channel.machine);
        if self.relays.channels.push(channel, due, bytes) {
            self.calendar.add(due, Event::Channel(channel));
        }
    }

    /// The far end, if it accepts the greeting. Failing its own epoch's relay another is tried, which only that keeps it from.
    fn listener(&mut self, channel: Channel, from: Rank) -> Option<RelayId> {
        let greeting = RelayGreeting { epoch: self.relays[channel.from].epoch, from, to: channel.to };
        let relays = &self.machines[channel.machine].relays;
        let id = *relays.get(&greeting.epoch).or(relays.values().next_back())?;
        let (epoch, rank) = (self.relays[id].epoch, self.relays[id].state.as_ref()?.rank());
        self.mark_times(Mark::FrameFromOldEpoch, (greeting.epoch < epoch).into());
        greeting.is_for(epoch, rank).then_some(id)
    }

    pub(super) fn deliver_batch(&mut self, channel: Channel) {
        let RelayThread { agent, rank: from, .. } = self.relays[channel.from];
        let Some(&(due, _)) = self.relays.channels.peek(channel) else {
            return drop(self.relays.channels.pop(channel));
        };
        let listener = self.listener(channel, from);
        // A relay that has failed keeps its channels open until it is stopped.
        let far_end = self.machines[channel.machine].relays.get(&self.relays[channel.from].epoch);
        let is_ignored = far_end.is_some_and(|&id| self.relays[id].state.is_none());
        if self.is_cut(agent.machine, channel.machine) {
            if self.now < due + self.relays.patience {
                let delay = self.rng.up_to(2 * RETRANSMISSION);
                return self.after(delay, Event::Channel(channel));
            }
            self.break_channel(channel);
        } else if listener.is_some_and(|id| !self.relays[id].takes_from_link(from)) {
            self.mark(Mark::LinkNotRead);
            return self.after(OVERDUE_BATCH, Event::Channel(channel));
        }
        let (bytes, next) = self.relays.channels.pop(channel);
        self.follow_on(next, Event::Channel(channel));
        match (bytes, listener) {
            (Some(Some(bytes)), Some(id)) => {
                self.relays[channel.from].channels.entry(channel).and_modify(|unsent| *unsent -= bytes.len());
                self.take_batch(id, from, &bytes);
            }
            (Some(Some(_)), None) if !is_ignored => self.break_channel(channel),
            (Some(None), Some(id)) => self.lose_link(id, from),
            _ => {}
        }
    }

    fn take_batch(&mut self, id: RelayId, from: Rank, bytes: &[u8]) {
        let has_started = self.relays[id].has_started;
        let Some(mut relay) = self.relays[id].state.take() else { return };
        let mut passing = 0;
        Packet::split(bytes, &mut |_| passing += 1);
        let taken = relay.handle_link(self.now, from, bytes, |packet| {
            passing -= 1;
            self.put_in_inbox(id, packet);
        });
        taken.expect("a relay failed on a sound batch");
        self.wake_relay(id, relay.next_transmit().unwrap_or(Duration::MAX));
        self.relays[id].state = Some(relay);
        self.mark_times(if has_started { Mark::SecondHop } else { Mark::SecondHopBeforeTheStart }, passing);
    }

    fn lose_link(&mut self, id: RelayId, peer: Rank) {
        if let Some(relay) = &self.relays[id].state {
            self.fail_relay(id, relay.broken_link(peer));
        }
    }

    fn break_channel(&mut self, channel: Channel) {
        self.relays.channels.empty(channel);
        // The far end may never hear of it.
        self.relays[channel.from].channels.remove(&channel);
        self.lose_link(channel.from, channel.to);
    }

    pub(super) fn break_any_channel(&mut self) -> Option<[MachineId; 2]> {
        let channel = self.rng.pick_any(self.relays.channels.busy())?;
        self.break_channel(channel);
        Some([self.relays[channel.from].agent.machine, channel.machine])
    }

    /// Some of what a machine sent had not yet left it.
    pub(super) fn lose_batches_from(&mut self, machine: MachineId) {
        for channel in self.relays.channels.busy() {
            if self.relays[channel.from].agent.machine == machine && self.rng.one_in(2) {
                self.relays.channels.empty(channel);
            }
        }
    }

    pub(super) fn has_tiles_in_transit(&self) -> bool {
        let mut has_tiles = false;
        for channel in self.relays.channels.busy() {
            if let Some((_, Some(bytes))) = self.relays.channels.peek(channel) {
                Packet::split(bytes, &mut |packet| has_tiles |= !open(packet.frame).tiles.is_empty());
            }
        }
        has_tiles
    }
}

impl RelayThread {
    fn takes_from_link(&mut self, from: Rank) -> bool {
        let Some(relay) = &mut self.state else { return true };
        relay.note_backlog(0, self.channels.iter().map(|(channel, &bytes)| (channel.to, bytes)));
        relay.takes_from_link(from)
    }
}
