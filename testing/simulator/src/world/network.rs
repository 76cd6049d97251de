//! Agents' links. Like TCP, they wait out a short partition and break in a long one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewarp_agent::AgentInput;
use tidewarp_messages::{Message, encode};
use tidewarp_worker::Frame;

use super::machine::{Life, MachineId, address_of};
use super::{Event, World};
use crate::Mark;
use crate::rng::Rng;
use crate::streams::Streams;

const LOOPBACK: Duration = Duration::from_micros(50);
const SLOW_LATENCY: Duration = Duration::from_millis(250);
const DISTANT_LATENCY: Duration = Duration::from_secs(2);
const LOSSY_LATENCY: Duration = Duration::from_millis(20);
pub const RETRANSMISSION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    pub from: MachineId,
    pub to: MachineId,
    is_bulk: bool,
}

struct Packet {
    sender: Life,
    receiver: Option<Life>,
    message: Box<Message>,
}

pub struct Network {
    links: Streams<Link, Packet>,
    cut_until: BTreeMap<(MachineId, MachineId), Duration>,
    pub slow_until: BTreeMap<MachineId, Duration>,
    pub distant: Option<(MachineId, Range<Duration>)>,
    pub lossy_until: Duration,
    /// How long a link outlasts a partition.
    link_patience: Duration,
    /// Encoding costs much and seldom matters, so only some seeds do it.
    encodes: bool,
}

impl Network {
    pub fn new(rng: &mut Rng) -> Self {
        Self {
            links: Streams::new(),
            cut_until: BTreeMap::new(),
            slow_until: BTreeMap::new(),
            distant: None,
            lossy_until: Duration::ZERO,
            link_patience: Duration::from_millis(rng.pick(&[300, 3000, 3000, 60_000])),
            encodes: rng.one_in(10),
        }
    }

    pub fn cut(&mut self, from: MachineId, to: MachineId, until: Duration) {
        let cut = self.cut_until.entry((from, to)).or_default();
        *cut = until.max(*cut);
    }

    pub fn carry<T: Serialize + DeserializeOwned>(&self, value: T) -> T {
        if self.encodes { postcard::from_bytes(&encode(&value)).expect("it decodes") } else { value }
    }
}

impl World<'_> {
    pub(super) fn latency(&mut self, from: MachineId, to: MachineId) -> Duration {
        let is_slow = |machine| self.network.slow_until.get(&machine).is_some_and(|&until| self.now < until);
        let mut extra = Duration::ZERO;
        if from != to && self.now < self.network.lossy_until {
            let losses = (0..).take_while(|_| self.rng.one_in(100)).count();
            extra = LOSSY_LATENCY + (RETRANSMISSION + 2 * LOSSY_LATENCY) * ((1 << losses) - 1);
        }
        if let Some((machine, time)) = &self.network.distant
            && (from == *machine) != (to == *machine)
            && time.contains(&self.now)
        {
            extra += DISTANT_LATENCY.min((self.now - time.start) / 10);
        }
        extra
            + self.rng.around(match () {
                () if from == to => LOOPBACK,
                () if is_slow(from) || is_slow(to) => SLOW_LATENCY,
                () => self.plan.cluster.latency,
            })
    }

    pub(super) fn is_cut(&self, from: MachineId, to: MachineId) -> bool {
        from != to && self.network.cut_until.get(&(from, to)).is_some_and(|&until| self.now < until)
    }

    pub(super) fn send_message(&mut self, sender: Life, to: MachineId, message: Message) {
        let link = Link { from: sender.machine, to, is_bulk: message.is_bulk() };
        let due = self.now + self.latency(link.from, to) * if link.is_bulk { 3 } else { 1 };
        let packet = Packet { sender, receiver: self.machines[to].life(), message: Box::new(message) };
        if self.network.links.push(link, due, packet) {
            self.calendar.add(due, Event::Link(link));
        }
    }

    pub(super) fn deliver_message(&mut self, link: Link) {
        if let Some(&(due, _)) = self.network.links.peek(link).filter(|_| self.is_cut(link.from, link.to)) {
            if self.now < due + self.network.link_patience {
                let delay = self.rng.up_to(2 * RETRANSMISSION);
                return self.after(delay, Event::Link(link));
            }
            self.break_link(link);
        }
        let (packet, next) = self.network.links.pop(link);
        self.follow_on(next, Event::Link(link));
        let Some(Packet { sender, receiver, message }) = packet else { return };
        match receiver.filter(|&receiver| self.agent(receiver).is_some()) {
            Some(receiver) if sender.build != receiver.build => self.exchange_greetings(sender, receiver),
            Some(receiver) => {
                if let Message::ToAgent { epoch, .. } | Message::ToCoordinator { epoch, .. } = *message {
                    self.mark_times(Mark::MessageFromOldEpoch, (epoch < self.checker.epoch()).into());
                }
                let (from, message) =
                    (self.machines[link.from].address.clone(), self.network.carry(*message));
                self.input(receiver, AgentInput::Message { from, message });
            }
            // A machine with no power sends no refusal, so the sender may learn late.
            None => {
                let is_starting = self.machines[link.to].down_until.is_zero();
                let longest = self.network.link_patience.min(Duration::from_secs(3));
                let delay = if is_starting { Duration::ZERO } else { self.rng.up_to(longest) };
                self.tell(delay, sender, AgentInput::LinkBroken { peer: address_of(link.to) });
            }
        }
    }

    /// Loses what was on its way. The receiver may never hear of it.
    fn break_link(&mut self, link: Link) {
        self.network.links.empty(link);
        let ends = [(link.from, link.to), (link.to, link.from)];
        for &(machine, peer) in &ends[..1 + self.rng.below(2)] {
            if let Some(life) = self.machines[machine].life() {
                let delay = self.rng.millis(0..30);
                self.tell(delay, life, AgentInput::LinkBroken { peer: address_of(peer) });
            }
        }
    }

    pub(super) fn break_any_link(&mut self) -> Option<[MachineId; 2]> {
        let link = self.rng.pick_any(self.network.links.busy())?;
        self.break_link(link);
        Some([link.from, link.to])
    }

    /// Some of what a machine sent had not yet left it.
    pub(super) fn lose_packets_from(&mut self, machine: MachineId) {
        for link in self.network.links.busy() {
            if link.from == machine && self.rng.one_in(2) {
                self.network.links.empty(link);
            }
        }
        self.lose_batches_from(machine);
    }
}

pub fn open(frame: &[u8]) -> Frame<'_> {
    postcard::from_bytes(frame).expect("a worker's frames decode")
}
