//! Carries the frames of a machine's workers to other machines, on one link for each. It lives for one epoch.
//!
//! A packet costs as much as hundreds of events, so the frames that all the workers send in a step should share one.

mod batching;
mod packet;
mod routes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

pub use batching::{OVERDUE_BATCH, is_batch_ready};
pub use packet::{Origin, Packet};
use routes::Routes;
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, EpochId};

use crate::Assignment;

/// Frames that only pass through wait this long for others to join them.
const FORWARDING_DELAY: Duration = Duration::from_millis(1);

/// A second hop saves packets and links, but costs the bytes twice. So moving tiles usually go straight to their machine.
const BYTES_WORTH_A_LINK: usize = 48 << 10;

/// A machine's position among the members of an epoch.
pub type Rank = u32;

/// The first thing on a link, from each end.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct RelayGreeting {
    pub epoch: EpochId,
    pub from: Rank,
    pub to: Rank,
}

impl RelayGreeting {
    pub fn is_for(self, epoch: EpochId, me: Rank) -> bool {
        (self.epoch, self.to) == (epoch, me)
    }
}

/// Packets for one link.
pub struct Transmit<'a> {
    pub to: Rank,
    pub address: &'a Address,
    pub bytes: Vec<u8>,
}

/// Why an epoch cannot go on.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum RelayFailure {
    /// To this machine. Frames are never sent again, so any later one would follow a gap.
    ChannelBroke(Address),
    /// This machine has long taken no new connection, so the links to it that still work prove nothing.
    Unreachable(Address),
    Other(String),
}

pub struct Relay {
    me: Rank,
    addresses: Vec<Address>,
    machine_of_worker: Vec<Rank>,
    /// Whether every relay is up. Another machine may learn that first, and send frames that have to wait here.
    has_started: bool,
    routes: Routes,
    /// By the machine that they are for, and by the link that they are to take.
    posted: BTreeMap<Rank, Vec<u8>>,
    outgoing: BTreeMap<Rank, Vec<u8>>,
    send_at: Option<Duration>,
    most_bytes: usize,
    backlog: Backlog,
}

/// Bytes that cannot go on yet.
#[derive(Default)]
struct Backlog {
    for_workers: usize,
    for_links: usize,
    /// Of those, the ones that are to leave this machine's row.
    for_other_rows: usize,
}

impl Relay {
    /// Takes the assignment of any of its workers. It stops taking in more of whatever has `most_bytes` waiting.
    pub fn new(assignment: &Assignment, most_bytes: usize) -> Self {
        tidewarp_messages::trial::set(&assignment.scenario.overrides);
        let (addresses, counts): (Vec<Address>, Vec<u32>) = assignment.machines.iter().cloned().unzip();
        let machine_of_worker: Vec<Rank> =
            (0..).zip(&counts).flat_map(|(rank, &count)| vec![rank; count as usize]).collect();
        let me = machine_of_worker[assignment.worker as usize];
        Self {
            me,
            addresses,
            machine_of_worker,
            has_started: false,
            routes: Routes::new(me, &counts),
            posted: BTreeMap::new(),
            outgoing: BTreeMap::new(),
            send_at: None,
            most_bytes,
            backlog: Backlog::default(),
        }
    }

    pub fn rank(&self) -> Rank {
        self.me
    }

    pub fn start(&mut self) {
        self.has_started = true;
    }

    /// Takes a frame from one of its workers, as part of a batch. A failure ends the epoch, here and below.
    pub fn handle_posted(&mut self, packet: Packet) -> Result<(), String> {
        let machine = self.machine_of_worker.get(packet.to as usize);
        let machine =
            machine.ok_or_else(|| format!("a frame is for worker {}, which does not exist", packet.to))?;
        packet.append_to(self.posted.entry(*machine).or_default());
        Ok(())
    }

    pub fn end_batch(&mut self, now: Duration) {
        let small = self.posted.iter().filter(|(_, bytes)| bytes.len() < BYTES_WORTH_A_LINK);
        self.routes.note_batch(small.map(|(&machine, _)| machine));
        while let Some((machine, mut bytes)) = self.posted.pop_first() {
            let hop = if bytes.len() < BYTES_WORTH_A_LINK { self.routes.first_hop(machine) } else { machine };
            self.outgoing.entry(hop).and_modify(|waiting| waiting.append(&mut bytes)).or_insert(bytes);
            self.send_at = Some(now);
        }
    }

    /// Takes what came over a link, and hands over the packets that are for this machine's workers.
    pub fn handle_link(
        &mut self,
        now: Duration,
        from: Rank,
        bytes: &[u8],
        mut deliver: impl FnMut(Packet),
    ) -> Result<(), RelayFailure> {
        let mut is_sound = true;
        let rest = Packet::split(bytes, &mut |packet| match self.machine_of_worker.get(packet.to as usize) {
            Some(&machine) if machine == self.me => deliver(packet),
            Some(&machine) => {
                self.send_at.get_or_insert(now + FORWARDING_DELAY);
                packet.append_to(self.outgoing.entry(machine).or_default());
            }
            None => is_sound = false,
        });
        if is_sound && rest.is_empty() { Ok(()) } else { Err(self.broken_link(from)) }
    }

    pub fn broken_link(&self, machine: Rank) -> RelayFailure {
        let unknown = || RelayFailure::Other("the channel to an unknown machine broke".into());
        self.addresses
            .get(machine as usize)
            .map_or_else(unknown, |peer| RelayFailure::ChannelBroke(peer.clone()))
    }

    pub fn unreachable(&self, machine: Rank) -> RelayFailure {
        RelayFailure::Unreachable(self.addresses[machine as usize].clone())
    }

    pub fn next_transmit(&self) -> Option<Duration> {
        self.send_at.filter(|_| self.has_started)
    }

    pub fn poll_transmit(&mut self, now: Duration) -> Option<Transmit<'_>> {
        self.next_transmit().filter(|&due| due <= now)?;
        let (to, bytes) = self.outgoing.pop_first()?;
        self.send_at.take_if(|_| self.outgoing.is_empty());
        Some(Transmit { to, address: &self.addresses[to as usize], bytes })
    }

    /// Takes the bytes that the workers' inboxes, and each link, have had no room for.
    pub fn note_backlog(&mut self, for_workers: usize, links: impl Iterator<Item = (Rank, usize)>) {
        self.backlog = Backlog { for_workers, ..Backlog::default() };
        for (machine, bytes) in links.chain(self.outgoing.iter().map(|(&to, bytes)| (to, bytes.len()))) {
            self.backlog.for_links += bytes;
            self.backlog.for_other_rows += if self.routes.shares_row(machine) { 0 } else { bytes };
        }
    }

    /// If not, the workers count what they cannot send against their own budgets.
    pub fn takes_from_workers(&self) -> bool {
        self.backlog.for_links < self.most_bytes
    }

    /// A link within a row waits only for links between rows, and those only for workers, which always read. So no
    /// relays can wait for each other in a circle.
    pub fn takes_from_link(&self, machine: Rank) -> bool {
        let Backlog { for_workers, for_other_rows, .. } = self.backlog;
        for_workers < self.most_bytes
            && (for_other_rows < self.most_bytes || !self.routes.shares_row(machine))
    }
}
