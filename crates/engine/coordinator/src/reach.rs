//! How many machines an agent can exchange messages with. It is the measure by which one that is cut off from the
//! coordinator shows that it would do better.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::{AgentConfig, Message, timing};

use crate::Record;
use crate::outbox::Outbox;

/// Every agent that is cut off calls them, so there must be few.
const MOST_GUESTS_CALLED: usize = 16;

#[derive(Default)]
pub struct Reach {
    heard_at: BTreeMap<Address, Duration>,
    /// The unlisted machines that it calls while it reaches no host, each with when it last answered.
    guests: BTreeMap<Address, Option<Duration>>,
    next_call: Duration,
    next_look: Duration,
}

impl Reach {
    pub fn call_roll_if_due(&mut self, now: Duration, config: &AgentConfig, outbox: &mut Outbox) {
        if now >= self.next_call {
            self.next_call = now + timing::LEADER_SILENCE;
            self.heard_at.retain(|_, then| now < *then + timing::MACHINE_SILENCE);
            self.hear(now, &config.address);
            let guests = self.guests.keys().filter(|_| self.heard_at.len() == 1);
            config.hosts.iter().chain(guests).for_each(|machine| outbox.send(machine, Message::RollCall));
        }
    }

    /// Takes the cluster's machines, in order. Those that follow this one are called, so that a large cluster's calls are spread.
    pub fn note_machines<'a>(
        &mut self,
        now: Duration,
        machines: impl Iterator<Item = &'a Address>,
        config: &AgentConfig,
    ) {
        if now < self.next_look || config.hosts.contains(&config.address) {
            return;
        }
        self.next_look = now + timing::LEADERLESS;
        let others = machines.filter(|&it| *it != config.address && !config.hosts.contains(it));
        let (later, earlier): (Vec<_>, Vec<_>) = others.partition(|&it| *it > config.address);
        let called = later.into_iter().chain(earlier).take(MOST_GUESTS_CALLED);
        self.guests = called.map(|it| (it.clone(), self.guests.get(it).copied().flatten())).collect();
    }

    /// What it claims against the record's coordinator. Guests count only against a guest that hears fewer, since two
    /// sides with no host would otherwise tie, whatever their sizes.
    pub fn against(&self, now: Duration, record: &Record, config: &AgentConfig) -> u32 {
        let guests =
            1 + self.guests.values().flatten().filter(|&&then| now < then + timing::MACHINE_SILENCE).count();
        let outnumbers = !config.hosts.contains(&record.coordinator) && guests > record.guests.len();
        match self.machines(now) {
            1 if outnumbers => guests as u32,
            hosts => hosts,
        }
    }

    pub fn hear(&mut self, now: Duration, machine: &Address) {
        match self.guests.get_mut(machine) {
            Some(heard_at) => *heard_at = Some(now),
            None => _ = self.heard_at.insert(machine.clone(), now),
        }
    }

    pub fn machines(&self, now: Duration) -> u32 {
        self.heard_at.values().filter(|&&then| now < then + timing::MACHINE_SILENCE).count() as u32
    }
}
