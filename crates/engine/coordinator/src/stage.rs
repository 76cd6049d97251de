//! The stages that every epoch goes through, whether for a run or for a repair.

use std::time::Duration;

use tidewarp_checkpoint::{Address, EpochId, HistoryId};
use tidewarp_messages::{ToCoordinator, timing};

use super::context::{JobContext, JobEvent};
use super::epoch::Epoch;
use super::members::Members;
use super::placement::Needs;
use super::recovery::Recovery;
use super::roster::Roster;

#[expect(clippy::large_enum_variant, reason = "there are only a few")]
pub enum Stage {
    Waiting { until: Duration },
    Recovering(Recovery),
    Active(Epoch),
}

impl Stage {
    pub fn epoch(&self) -> Option<EpochId> {
        match self {
            Self::Waiting { .. } => None,
            Self::Recovering(recovery) => Some(recovery.epoch),
            Self::Active(epoch) => Some(epoch.id()),
        }
    }

    /// From when it may claim an epoch, if it has none.
    pub fn due_since(&self) -> Option<Duration> {
        if let Self::Waiting { until } = self { Some(*until) } else { None }
    }

    pub fn members(&self) -> Option<&Members> {
        if let Self::Active(epoch) = self { Some(&epoch.members) } else { None }
    }

    pub fn active(&self) -> Option<&Epoch> {
        if let Self::Active(epoch) = self { Some(epoch) } else { None }
    }

    pub fn next_poll(&self) -> Option<Duration> {
        if let Self::Active(epoch) = self { epoch.next_poll() } else { None }
    }

    pub fn receive(&mut self, now: Duration, from: &Address, body: ToCoordinator) {
        match self {
            Self::Waiting { .. } => {}
            Self::Recovering(recovery) => recovery.receive(now, from, body),
            Self::Active(epoch) => epoch.receive(now, from, body),
        }
    }

    pub fn take_probe(&mut self, from: &Address, incarnation: u64, probe: u64, unreachable: &[Address]) {
        match self {
            Self::Waiting { .. } => {}
            Self::Recovering(recovery) => recovery.take_probe(from, probe, unreachable),
            Self::Active(epoch) => epoch.members.take_probe(from, incarnation, probe, unreachable),
        }
    }

    pub fn link_broke(&mut self, peer: &Address) {
        let reason = format!("the coordinator's link to {peer} broke");
        match self {
            Self::Waiting { .. } => {}
            Self::Recovering(recovery) => recovery.link_broke(peer, reason),
            Self::Active(epoch) => epoch.members.accuse(peer, reason),
        }
    }

    pub fn has_found_all(&self, roster: &Roster) -> bool {
        self.left_out(roster) == 0 && roster.alive().len() == roster.known().count()
    }

    fn left_out(&self, roster: &Roster) -> usize {
        if let Self::Recovering(recovery) = self { recovery.left_out(roster) } else { 0 }
    }

    /// Whether to go on waiting for what this stage has found lacking, when the run's patience ends at `deadline`. A stop
    /// needs a user to undo it, so it is put off while a successor or another try may find more than this one did.
    pub fn bears_shortage(&self, deadline: Duration, context: &mut JobContext) -> bool {
        context.events.push(JobEvent::Short);
        let left_out = self.left_out(context.roster);
        // If it cannot enrol half of those that it hears, the fault is likely its own, though nobody challenges it.
        let has_failed_most = left_out > 0 && 2 * left_out >= context.roster.alive().len();
        if context.now >= deadline && has_failed_most && !context.has_had_turn {
            context.events.push(JobEvent::Resign);
            return true;
        }
        let JobContext { now, roster, record, .. } = *context;
        // The patience may have run out in an earlier term.
        if record.term > 1 && !self.has_found_all(roster) && !roster.has_had_a_hearing(now) {
            return true;
        }
        let copies = if let Self::Recovering(recovery) = self { recovery.needs.copies } else { 0 };
        let others_may_do = roster.is_contested(now) && roster.known().count() > copies;
        let is_stale = matches!(self, Self::Recovering(recovery) if recovery.has_stale_inventory(roster));
        let may_find_more = left_out > 0 || others_may_do || is_stale;
        let extension = if may_find_more { timing::FURTHER_TRIES } else { Duration::ZERO };
        now < deadline + extension || (others_may_do && roster.may_be_cut_off())
    }

    /// Begins a recovery if the wait is over, and every host has been heard from or has had this long to speak.
    pub fn recover_if_due(
        &mut self,
        history: HistoryId,
        needs: Needs,
        grace: Duration,
        context: &mut JobContext,
    ) {
        let is_due = matches!(*self, Self::Waiting { until } if context.now >= until);
        if is_due && context.may_claim && context.roster.is_complete(context.now, grace) {
            *self = Self::Recovering(Recovery::begin(history, needs, context));
        }
    }
}
