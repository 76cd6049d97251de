//! How many machines an agent can exchange messages with. It is the measure by which one that is cut off from the
//! coordinator shows that it would do better.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::{AgentConfig, Message, timing};

use crate::outbox::Outbox;

#[derive(Default)]
pub struct Reach {
    heard_at: BTreeMap<Address, Duration>,
    next_call: Duration,
}

impl Reach {
    pub fn call_roll_if_due(&mut self, now: Duration, config: &AgentConfig, outbox: &mut Outbox) {
        if now >= self.next_call {
            self.next_call = now + timing::LEADER_SILENCE;
            self.heard_at.retain(|_, then| now < *then + timing::MACHINE_SILENCE);
            self.hear(now, &config.address);
            config.hosts.iter().for_each(|host| outbox.send(host, Message::RollCall));
        }
    }

    pub fn hear(&mut self, now: Duration, machine: &Address) {
        self.heard_at.insert(machine.clone(), now);
    }

    pub fn machines(&self, now: Duration) -> u32 {
        self.heard_at.values().filter(|&&then| now < then + timing::MACHINE_SILENCE).count() as u32
    }
}
