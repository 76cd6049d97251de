//! Finds a lost member of a large cluster, whose heartbeats are too rare to show it soon.
//!
//! A loss shows first as a round that is not answered. The parents in the tree are then asked which of their children they cannot
//! reach, so the coordinator itself asks only those and the parents. Whoever is asked and stays silent, the detector gives up.
//! It also says when to ask the other agents of a silent computer.

use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::{Message, timing};
use tidewarp_model::hash::mix;

use crate::Coordinator;
use crate::outbox::Outbox;

impl Coordinator {
    pub(super) fn call_the_roll_if_due(&mut self, outbox: &mut Outbox) {
        let (now, is_large) = (self.now, self.roster.detector.heartbeat_interval().is_of_a_large_cluster());
        if !is_large {
            return;
        }
        for sibling in self.roster.detector.siblings_to_ask(now) {
            self.ask_alone(now, &sibling, outbox);
        }
        if now < self.roll_called_at + timing::HEARTBEAT {
            return;
        }
        let probe = self.roll_call(now);
        for epoch in self.jobs.values().filter_map(|job| job.stage.active()) {
            let waited =
                epoch.round_awaited_since().map_or(Duration::ZERO, |since| now.saturating_sub(since));
            if waited < timing::HURRIED_HEARTBEAT {
                continue;
            }
            // Any round with a cut takes so long, and an agent is seldom lost without its computer.
            let spares_siblings = waited < timing::HURRIED_HEARTBEAT + timing::HEARTBEAT;
            let (tree, audience) = (&epoch.members.tree, &epoch.members.audience);
            for (rank, member) in tree.members.iter().enumerate() {
                let mut machines = audience.among(tree.children(Some(rank)), false);
                let chassis = |it| self.roster.site_of(it).chassis;
                machines.retain(|it| !spares_siblings || self.roster.site_of(it).chassis != chassis(member));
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
        now: Duration,
        from: &Address,
        probe: u64,
        unreachable: &[Address],
        outbox: &mut Outbox,
    ) {
        self.roster.detector.note_answer(now, from);
        if probe == self.roll_call(self.roll_called_at) {
            unreachable.iter().for_each(|machine| self.ask_alone(self.roll_called_at, machine, outbox));
        }
    }

    fn ask_alone(&mut self, since: Duration, machine: &Address, outbox: &mut Outbox) {
        self.roster.detector.note_question(since, machine);
        let probe = self.roll_call(since).wrapping_add(1);
        outbox.send(machine, Message::Probe { probe, timeout: Duration::ZERO, machines: Vec::new() });
    }

    fn roll_call(&self, at: Duration) -> u64 {
        mix(self.record.incarnation ^ at.as_nanos() as u64)
    }
}
