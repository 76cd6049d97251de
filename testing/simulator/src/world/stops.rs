//! Whether a stop is justified: its reason must be true, or have been true a moment ago.

use std::time::Duration;

use tidewarp_checkpoint::{Manifest, manifest_name};

use super::checker::needed_pieces;
use super::machine::{Machine, MachineId};
use super::{RUN, World};
use crate::models::TIGHT_MEMORY;
use crate::{Fault, Mark, Stop};

pub const CANCELLED: &str = "the operator cancelled it";
/// A machine that has been healthy for this long must be counted on.
pub const SETTLING: Duration = Duration::from_secs(8);

impl World<'_> {
    pub(super) fn judge_stop(&mut self, coordinator: MachineId, reason: &str) {
        let subject = &self.plan.subject;
        // A coordinator that is itself in trouble may act on old news, but one partition alone must not mislead it.
        let is_merely_cut_off = self.injector.next == 1 && self.plan.faults[0].fault == Fault::CutFromPeers;
        let is_confused = !self.is_sound(&self.machines[coordinator]) && !is_merely_cut_off;
        let (stop, is_true) = if reason.starts_with(CANCELLED) {
            (Stop::Cancelled, self.operator.has_cancelled)
        } else if reason.starts_with("the model failed") {
            let fault = subject.truth.fault.as_ref();
            (Stop::ModelFault, fault.is_some_and(|fault| reason.starts_with(&fault.to_string())))
        } else if reason.contains("no room") {
            (Stop::NoRoom, self.is_short_of_memory())
        } else if reason.starts_with("too few machines") {
            (
                Stop::TooFewMachines,
                is_confused || self.sound_machines().count() < self.plan.settings.copies as usize,
            )
        } else if reason.starts_with("no copy is left") {
            (Stop::MissingPieces, is_confused || self.lacks_a_piece())
        } else if reason.starts_with("etcd was formed afresh") {
            (Stop::NoWitness, is_confused || self.sound_machines().count() < self.machines.len())
        } else if reason.starts_with("the run failed again and again") {
            (Stop::RepeatedFailures, self.now < self.injector.calm_at + SETTLING)
        } else {
            panic!("the run stopped for no good reason: {reason}");
        };
        assert!(
            is_true || self.checker.is_history_lost,
            "the run stopped for a reason that is not so: {reason}"
        );
        self.mark(Mark::Stopped(stop));
    }

    /// Whether the machines that no fault touches have all that the run needs, so that it must not wait for the rest.
    pub(super) fn can_go_on(&self) -> bool {
        // A machine whose agent answers is kept, however often its workers die.
        self.machines.iter().all(|machine| self.now > machine.workers_crash_until)
            && self.now > self.register.down_until.max(self.register.flaky_until)
            && self.sound_machines().count() >= self.plan.settings.copies as usize
            && !self.lacks_a_piece()
            && !self.is_short_of_memory()
    }

    fn is_short_of_memory(&self) -> bool {
        let subject = &self.plan.subject;
        let tiles_each = subject.truth.spec.tiles().div_ceil(self.checker.workers);
        u64::from(tiles_each) * subject.tile_bytes > TIGHT_MEMORY / 2
    }

    fn is_sound(&self, machine: &Machine) -> bool {
        let has_settled = machine.disturbed_until.is_zero() || self.now >= machine.disturbed_until + SETTLING;
        machine.agent.is_some() && has_settled
    }

    pub(super) fn sound_machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| self.is_sound(machine))
    }

    /// Whether part of the published checkpoint is on no sound machine. A register that was formed afresh must take
    /// any later one for published too.
    fn lacks_a_piece(&self) -> bool {
        let Some(published) = &self.checker.published else { return true };
        let is_lost = |name: String| !self.sound_machines().any(|machine| machine.disk.holds(&name));
        let lacks = |manifest: &Manifest| needed_pieces(manifest).any(|piece| is_lost(piece.to_string()));
        let mut later = self.checker.manifests.range(published.id..).map(|(_, manifest)| &**manifest);
        is_lost(manifest_name(RUN, published.id))
            || lacks(published)
            || (self.register.entry().is_none() && later.any(lacks))
    }
}
