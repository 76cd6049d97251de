//! Whether a stop is justified: its reason must be true, or have been true a moment ago.

use std::time::Duration;

use tidewarp_checkpoint::{Manifest, StopReason, manifest_name};
use tidewarp_protocol::Standing;

use super::machine::{Machine, MachineId};
use super::{RUN, World};
use crate::models::TIGHT_MEMORY;
use crate::{Fault, Mark, Stop};

pub const CANCELLED: &str = "the operator cancelled it";
/// A machine that has been healthy for this long must be counted on.
pub const SETTLING: Duration = Duration::from_secs(8);

impl World<'_> {
    pub(super) fn judge_stop(&mut self, coordinator: MachineId, reason: &StopReason) {
        let subject = &self.plan.subject;
        // A coordinator that is itself in trouble may act on old news, but one partition alone must not mislead it.
        let is_merely_cut_off = self.injector.next == 1 && self.plan.faults[0].fault == Fault::CutFromPeers;
        let is_confused = !self.is_sound(&self.machines[coordinator]) && !is_merely_cut_off;
        let (stop, is_true) = match reason {
            StopReason::Cancelled(note) => {
                (Stop::Cancelled, self.operator.has_cancelled && note == CANCELLED)
            }
            StopReason::ModelFault(text) => (
                Stop::ModelFault,
                subject.truth.fault.as_ref().is_some_and(|fault| *text == fault.to_string()),
            ),
            StopReason::NoRoom(_) => (Stop::NoRoom, self.is_short_of_memory()),
            StopReason::TooFewMachines { .. } => (
                Stop::TooFewMachines,
                is_confused || self.sound_machines().count() < self.plan.settings.copies as usize,
            ),
            StopReason::MissingPieces { .. } | StopReason::MissingManifest { .. } => {
                (Stop::MissingPieces, is_confused || self.lacks_a_piece())
            }
            StopReason::RepeatedFailures { .. } => {
                (Stop::RepeatedFailures, self.now < self.injector.calm_at + SETTLING)
            }
            StopReason::OtherBuild => (
                Stop::OtherBuild,
                self.machines[coordinator].runs_other_build() && !self.is_usual_build_ahead(),
            ),
            StopReason::BadScenario(_) | StopReason::RecomputationDiffers => {
                panic!("the run stopped for no good reason: {reason}")
            }
        };
        assert!(is_true, "the run stopped for a reason that is not so: {reason}");
        self.mark(Mark::Stopped(stop));
    }

    /// Whether the machines that no fault touches have all that the run needs, so that it must not wait for the rest.
    pub(super) fn can_go_on(&self) -> bool {
        // A machine whose agent answers is kept, however often its workers die.
        self.machines.iter().all(|machine| self.now > machine.workers_crash_until)
            && self.now > self.register.troubled_until()
            && self.sound_machines().count() >= self.plan.settings.copies as usize
            && !self.lacks_a_piece()
            && !self.is_short_of_memory()
    }

    fn is_short_of_memory(&self) -> bool {
        let subject = &self.plan.subject;
        let tiles_each = subject.truth.spec.tiles().div_ceil(self.checker.workers);
        u64::from(tiles_each) * subject.tile_bytes > TIGHT_MEMORY / 2
    }

    pub(super) fn is_sound(&self, machine: &Machine) -> bool {
        let has_settled = machine.disturbed_until.is_zero() || self.now >= machine.disturbed_until + SETTLING;
        machine.agent.is_some() && has_settled
    }

    pub(super) fn sound_machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| self.is_sound(machine))
    }

    /// Whether the sound machines have no whole checkpoint that the run may go on from.
    fn lacks_a_piece(&self) -> bool {
        let least_gvt = self
            .register
            .entry()
            .filter(|entry| entry.standing == Standing::Current)
            .map_or(0, |entry| entry.gvt);
        let is_held = |name: String| self.sound_machines().any(|machine| machine.disk.holds(&name));
        let is_whole = |manifest: &Manifest| {
            is_held(manifest_name(RUN, manifest.id))
                && manifest.pieces().all(|piece| is_held(piece.id.to_string()))
        };
        !self.checker.manifests.values().any(|manifest| manifest.gvt >= least_gvt && is_whole(manifest))
    }
}
