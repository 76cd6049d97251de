//! Finds a lost member of a large cluster, whose heartbeats are too rare to show it soon.
//!
//! A loss shows first as a round that is not answered. The parents in the tree are then asked which of their children they cannot
//! reach, so the coordinator itself asks only those and the parents. Whoever is asked and stays silent, the detector gives up.

use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::{Message, timing};
use tidewarp_model::hash::mix;

use crate::Coordinator;
use crate::outbox::Outbox;

impl Coordinator {
    pub(super) fn call_the_roll_if_due(&mut self, outbox: &mut Outbox) {
        let (now, is_large) = (self.now, self.roster.detector.heartbeat_interval().is_of_a_large_cluster());
        if !is_large || now < self.roll_called_at + timing::HEARTBEAT {
            return;
        }
        let probe = self.roll_call(now);
        for epoch in self.jobs.values().filter_map(|job| job.stage.active()) {
            if epoch.round_awaited_since().is_none_or(|since| now < since + timing::HURRIED_HEARTBEAT) {
                continue;
            }
            let (tree, audience) = (&epoch.members.tree, &epoch.members.audience);
            for (rank, member) in tree.members.iter().enumerate() {
                let machines = audience.among(tree.children(Some(rank)), false);
                if !machines.is_empty() || (tree.parent(rank).is_none() && audience.regulars.contains(member))
                {
                    self.roll_called_at = now;
                    self.roster.detector.note_question(now, member);
                    outbox
                        .send(member, Message::Probe { probe, timeout: timing::HURRIED_HEARTBEAT, machines });
                }
            }
        }
    }

    /// Takes the answer to any probe, since each is a sign of life.
    pub(super) fn take_roll(
        &mut self,
        from: &Address,
        probe: u64,
        unreachable: &[Address],
        outbox: &mut Outbox,
    ) {
        self.roster.detector.note_answer(from);
        if probe == self.roll_call(self.roll_called_at) {
            for machine in unreachable {
                self.roster.detector.note_question(self.roll_called_at, machine);
                let probe = probe.wrapping_add(1);
                outbox.send(machine, Message::Probe { probe, timeout: Duration::ZERO, machines: Vec::new() });
            }
        }
    }

    fn roll_call(&self, at: Duration) -> u64 {
        mix(self.record.incarnation ^ at.as_nanos() as u64)
    }
}
