//! Finds out which machines this one cannot exchange messages with.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::timing::HEARTBEAT;
use tidewarp_messages::{Message, Post};

use crate::outbox::Outbox;

#[derive(Default)]
pub struct Prober {
    probes: BTreeMap<u64, Probe>,
}

struct Probe {
    asker: Address,
    silent: BTreeSet<Address>,
    deadline: Duration,
    next_ping: Duration,
}

impl Prober {
    pub fn start(
        &mut self,
        now: Duration,
        probe: u64,
        timeout: Duration,
        asker: &Address,
        machines: Vec<Address>,
        outbox: &mut Outbox,
    ) {
        let silent: BTreeSet<_> = machines.into_iter().collect();
        self.probes
            .entry(probe)
            .and_modify(|begun| begun.silent.retain(|machine| silent.contains(machine)))
            .or_insert(Probe { asker: asker.clone(), silent, deadline: now + timeout, next_ping: now });
        self.tick(now, outbox);
    }

    pub fn take_pong(&mut self, probe: u64, from: &Address, outbox: &mut Outbox) {
        if self
            .probes
            .get_mut(&probe)
            .is_some_and(|probe| probe.silent.remove(from) && probe.silent.is_empty())
        {
            self.answer_if(outbox, |probe| probe.silent.is_empty());
        }
    }

    pub fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        self.answer_if(outbox, |probe| now >= probe.deadline || probe.silent.is_empty());
        for (&number, probe) in self.probes.iter_mut().filter(|(_, probe)| now >= probe.next_ping) {
            // A ping may be lost with a link that is just being made again.
            probe.next_ping = now + HEARTBEAT;
            probe.silent.iter().for_each(|machine| outbox.send(machine, Message::Ping { probe: number }));
        }
    }

    fn answer_if(&mut self, outbox: &mut Outbox, is_over: impl Fn(&Probe) -> bool) {
        for (number, probe) in self.probes.extract_if(.., |_, probe| is_over(probe)) {
            let unreachable = probe.silent.into_iter().collect();
            outbox.send(&probe.asker, Message::Probed { probe: number, unreachable });
        }
    }
}
