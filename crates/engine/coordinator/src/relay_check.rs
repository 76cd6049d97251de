//! Finds out whether the members that have no workers could be reached by relay.
//!
//! Only machines with workers have a relay. Once a dial has failed, a run that uses few of many machines would otherwise
//! learn of the others by trying them, and each try takes as long as a dial takes to fail.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{Address, EpochId};
use tidewarp_messages::{ToAgent, Unanswered, timing};

use super::context::JobContext;
use crate::Effect;

pub struct RelayCheck {
    epoch: EpochId,
    coordinator: Address,
    deadline: Duration,
    /// The members without workers that have not been reached.
    unreached: BTreeSet<Address>,
    /// The ports that are yet to be tried, and the machines whose ports have been.
    ports: Vec<(Address, u16)>,
    tried: BTreeSet<Address>,
    has_reached_others: bool,
}

impl RelayCheck {
    /// The `members` with workers are asked too, since to reach any of them shows that the coordinator can dial.
    pub fn begin(
        epoch: EpochId,
        members: &[Address],
        idle: BTreeSet<Address>,
        context: &mut JobContext,
    ) -> Self {
        members.iter().for_each(|member| context.outbox.tell(member, epoch, ToAgent::OpenRelayPort));
        Self {
            epoch,
            coordinator: context.outbox.address().clone(),
            deadline: context.now + timing::LONG_DIAL,
            unreached: idle,
            ports: Vec::new(),
            tried: BTreeSet::new(),
            has_reached_others: false,
        }
    }

    pub fn take_port(&mut self, from: &Address, port: u16) {
        self.ports.push((from.clone(), port));
    }

    pub fn note_reached(&mut self, machine: &Address) {
        self.unreached.remove(machine);
        self.has_reached_others |= *machine != self.coordinator;
    }

    /// Says whether it is over.
    pub fn advance(&mut self, context: &mut JobContext) -> bool {
        for (machine, port) in self.ports.drain(..) {
            self.tried.insert(machine.clone());
            context.outbox.push(Effect::DialRelay { epoch: self.epoch, machine, port });
        }
        if context.is_review_due {
            self.unreached.retain(|machine| context.roster.heartbeat(machine).is_some());
        }
        self.unreached.is_empty() || context.now >= self.deadline
    }

    /// If the coordinator has reached nobody, the fault may be its own, and it accuses nobody.
    pub fn verdict(&self) -> Option<Unanswered> {
        let peers = self.unreached.intersection(&self.tried).cloned().collect();
        self.has_reached_others.then_some(Unanswered { peers, has_reached_others: true })
    }
}
