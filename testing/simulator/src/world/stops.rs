//! Whether a stop is justified: its reason must be true, or have been true a moment ago.

use std::iter::repeat;
use std::time::Duration;

use tidewarp_checkpoint::{Outcome, StopReason};
use tidewarp_protocol::{Entry, Record, Standing};

use super::World;
use super::checker::is_whole;
use super::machine::{Machine, MachineId, machine_at};
use crate::{Mark, Stop};

pub const CANCELLED: &str = "the operator cancelled it";
/// A machine that has been healthy for this long must be counted on.
pub const SETTLING: Duration = Duration::from_secs(8);
/// A run may stop once a worker's tiles take four fifths of its budget, and they take a little more than they claim.
const FULL_PERCENT: u64 = 75;

impl World<'_> {
    /// A stop is judged when it is decided. One that is false does no harm until the register or a client hears of it.
    pub(super) fn judge_stop(&mut self, coordinator: MachineId, reason: &StopReason) {
        let subject = &self.plan.subject;
        // A coordinator that is in trouble itself cannot tell what the rest lack. But it must leave the run to them if they
        // lack nothing.
        let is_alone = !self.is_sound(&self.machines[coordinator]);
        let (lacks_machines, lacks_a_piece) =
            (self.sound_machines().count() < self.plan.settings.copies as usize, self.lacks_a_piece());
        let may_be_wrong = is_alone && (lacks_machines || lacks_a_piece);
        let (stop, is_true) = match reason {
            StopReason::Cancelled(note) => {
                (Stop::Cancelled, self.operator.has_cancelled && note == CANCELLED)
            }
            StopReason::ModelFault(text) => (
                Stop::ModelFault,
                subject.truth.fault.as_ref().is_some_and(|fault| *text == fault.to_string()),
            ),
            StopReason::NoRoom(_) => {
                let were_short = self
                    .checker
                    .work
                    .as_ref()
                    .is_some_and(|it| self.would_overfill(it.workers_per_machine.len()));
                (
                    Stop::NoRoom,
                    were_short && (self.would_overfill(self.sound_machines().count()) || may_be_wrong),
                )
            }
            StopReason::CoordinatorsLost(count) => {
                let is_lost = |&&(machine, incarnation): &&(MachineId, u64)| {
                    let machine = &self.machines[machine];
                    machine.incarnation != incarnation || !self.is_sound(machine)
                };
                let lost = self.checker.coordinators.iter().filter(is_lost).count();
                (Stop::CoordinatorsLost, *count >= 4 && lost >= *count as usize)
            }
            StopReason::TooFewMachines { .. } => (Stop::TooFewMachines, lacks_machines || may_be_wrong),
            StopReason::DisksFull { .. } => {
                let was_full = |it: &Machine| !it.full_until.is_zero() && self.now < it.full_until + SETTLING;
                (Stop::TooFewMachines, self.machines.iter().any(was_full) && (lacks_machines || may_be_wrong))
            }
            StopReason::MissingPieces { .. } | StopReason::MissingManifest { .. } => {
                (Stop::MissingPieces, lacks_a_piece || may_be_wrong)
            }
            StopReason::RepeatedFailures { .. } => {
                // Workers die with their agent.
                let crashes = |it: &Machine| {
                    let until = it.workers_crash_until.max(it.restarts_until);
                    !until.is_zero() && self.now < until + SETTLING
                };
                (Stop::RepeatedFailures, self.machines.iter().any(crashes) && !self.can_go_on())
            }
            StopReason::OtherBuild => (
                Stop::OtherBuild,
                self.machines[coordinator].runs_other_build() && !self.is_usual_build_ahead(),
            ),
            StopReason::BadScenario(_) | StopReason::RecomputationDiffers => {
                panic!("the run stopped for no good reason: {reason}")
            }
        };
        self.operator.resumed_by = None;
        self.checker.false_stops.retain(|(by, other)| (*by, other) != (coordinator, reason));
        if is_true {
            self.mark(Mark::Stopped(stop));
        } else {
            self.narrate(format_args!("m{coordinator} has decided on a false stop"));
            self.checker.false_stops.push((coordinator, reason.clone()));
        }
    }

    pub(super) fn check_stop(&self, entry: &Entry, record: &Record) {
        if let Outcome::Stopped { reason } = &entry.outcome {
            self.check_reason(machine_at(&record.coordinator), reason);
        }
    }

    pub(super) fn check_reason(&self, coordinator: MachineId, reason: &StopReason) {
        let is_false =
            self.checker.false_stops.iter().any(|(by, other)| (*by, other) == (coordinator, reason));
        assert!(!is_false, "the run stopped for a reason that is not so: {reason}");
    }

    /// Whether the machines that no fault touches have all that the run needs, so that it must not wait for the rest.
    pub(super) fn can_go_on(&self) -> bool {
        self.now > self.register.troubled_until()
            && self.sound_machines().count() >= self.plan.settings.copies as usize
            && !self.lacks_a_piece()
            && !self.would_overfill(self.sound_machines().count())
    }

    /// Whether the tiles would overfill the workers of so many machines, each having as many as in the last epoch.
    fn would_overfill(&self, machines: usize) -> bool {
        let (subject, Some(work)) = (&self.plan.subject, &self.checker.work) else { return false };
        let fewest = work.workers_per_machine.iter().copied().min().unwrap_or(0);
        let places = work.workers_per_machine.iter().copied().filter(|&it| it > 0).chain(repeat(fewest));
        let workers: u32 = places.take(machines).sum();
        let tiles_each = subject.truth.spec.tiles().div_ceil(workers.max(1));
        u64::from(tiles_each) * subject.tile_bytes > work.settings.memory / 100 * FULL_PERCENT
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
        !self
            .checker
            .manifests
            .values()
            .any(|manifest| manifest.gvt >= least_gvt && is_whole(manifest, is_held))
    }
}
