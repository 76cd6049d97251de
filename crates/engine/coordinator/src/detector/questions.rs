//! Judges the machines that a [roll call](crate::roll_call) has asked for a sign of life.
//!
//! A computer loses its power or its network with all its agents. So one that is slow to answer has its siblings asked. If they are
//! silent too, all are given up together. If one speaks, the first is more likely waiting for a core than lost, and has longer.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::timing;

use super::{Detector, Machine};

impl Detector {
    pub fn note_question(&mut self, at: Duration, machine: &Address) {
        let silent = self.machines.get_mut(machine).filter(|it| it.is_hurried && it.heard_at < at);
        silent.into_iter().for_each(|it| _ = it.asked_at.get_or_insert(at));
    }

    /// Polls hide how late a large cluster's heartbeats are, so only these answers can warn of a false alarm.
    pub fn note_answer(&mut self, now: Duration, machine: &Address) {
        let Some(it) = self.machines.get_mut(machine) else { return };
        self.computers_heard_at.insert(it.chassis, now);
        if let Some(asked_at) = it.asked_at.take() {
            it.lateness.note(now, now.saturating_sub(asked_at));
            if now > asked_at + timing::HURRIED_HEARTBEAT {
                tracing::debug!(%machine, delay = ?(now - asked_at), "a roll call was answered late");
            }
        }
    }

    /// The agents that have yet to be asked, on computers that have long left a question unanswered.
    pub fn siblings_to_ask(&self, now: Duration) -> Vec<Address> {
        let living = || self.machines.iter().filter(|(_, it)| it.is_alive && it.is_hurried);
        let is_overdue = |it: &Machine| {
            it.asked_at.is_some_and(|at| now >= at + timing::HURRIED_HEARTBEAT)
                && !self.has_sibling_spoken(it)
        };
        let silent = BTreeSet::from_iter(living().filter(|(_, it)| is_overdue(it)).map(|(_, it)| it.chassis));
        let siblings = living().filter(|(_, it)| it.asked_at.is_none() && silent.contains(&it.chassis));
        siblings.map(|(address, _)| address.clone()).collect()
    }

    /// Takes how late each machine that is up has lately been, in order. Among hundreds, some machine is soon as late as any
    /// has been, so the worst that is worth bearing counts for all.
    pub(super) fn learn_time_to_answer(&mut self, now: Duration, latenesses: &[Duration]) {
        let longest = self.lapses.longest_worth_bearing(now, allowance).max(timing::LEAST_LAPSE);
        let worst = latenesses.iter().copied().rfind(|&it| it <= longest).unwrap_or_default();
        let pause = worst.max(self.usual_lateness).max(self.own_lateness.worst()).max(self.borne_by_all);
        let least = self.machine_timeout.saturating_sub(timing::HURRIED_HEARTBEAT);
        self.time_to_answer = self.after_failures(least.max(allowance(pause)));
    }

    pub(super) fn time_to_answer(&self, machine: &Machine) -> Duration {
        let least =
            if self.has_sibling_spoken(machine) { timing::ANSWER_AMONG_SIBLINGS } else { Duration::ZERO };
        self.time_to_answer.max(least)
    }

    /// How long a member that holds up a round may be silent.
    pub fn patience_in_a_round(&self) -> Duration {
        timing::HURRIED_HEARTBEAT + self.time_to_answer
    }

    fn has_sibling_spoken(&self, machine: &Machine) -> bool {
        machine.asked_at.is_some_and(|at| self.computers_heard_at.get(&machine.chassis) > Some(&at))
    }
}

/// A short delay foretells longer ones. A long one is mostly the coordinator's own, as it plans an epoch.
fn allowance(pause: Duration) -> Duration {
    pause + (2 * pause).min(timing::MACHINE_SILENCE / 3)
}
