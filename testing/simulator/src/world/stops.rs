//! Whether a stop is justified: its reason must be true, or have been true a moment ago.

use std::iter::repeat;
use std::time::Duration;

use tidewarp_catalog::{Entry, Standing};
use tidewarp_checkpoint::{Manifest, Outcome, RunId, StopReason, manifest_name};
use tidewarp_coordinator::Record;

use super::builds::is_usual_to_load;
use super::checker::is_whole;
use super::machine::{Machine, MachineId, machine_at};
use super::{RUN, World};
use crate::{Mark, Stop};

pub const CANCELLED: &str = "the operator cancelled it";
/// A machine that has been healthy for this long must be counted on.
pub const SETTLING: Duration = Duration::from_secs(8);
/// A run may stop once a worker's tiles take four fifths of its budget, and they take a little more than they claim.
const FULL_PERCENT: u64 = 75;

impl World<'_> {
    /// A stop is judged when it is decided. One that is false does no harm until the register or a client hears of it.
    pub(super) fn judge_stop(&mut self, coordinator: MachineId, run: RunId, reason: &StopReason) {
        let subject = &self.plan.subject;
        // A coordinator that is in trouble itself cannot tell what the rest lack. But it must leave the run to them if they
        // lack nothing, unless an operator has mixed builds.
        let is_alone = !self.is_sound(&self.machines[coordinator]);
        let (lacks_machines, lacks_a_piece) =
            (self.sound_machines().count() < *self.copies_of(run).end(), self.lacks_a_piece(run));
        let is_of_other_build = self.machines[coordinator].runs_other_build();
        let may_be_wrong = is_of_other_build || is_alone && (lacks_machines || lacks_a_piece);
        let (stop, is_true) = match reason {
            StopReason::Cancelled(note) => {
                let was_asked = self.checker.cancelled.contains(&run) || run.0 <= self.plan.earlier_runs;
                (Stop::Cancelled, was_asked && note == CANCELLED)
            }
            StopReason::ModelFault(text) => (
                Stop::ModelFault,
                subject.truth.fault.as_ref().is_some_and(|fault| *text == fault.to_string()),
            ),
            StopReason::NoRoom(_) => {
                let members = self.checker.work.get(&run).map_or(0, |work| work.workers_per_machine.len());
                // A member that only keeps copies has room to offer, unless its workers die at once.
                let idle = self.checker.idle_members.get(&run).into_iter().flatten();
                let members =
                    members - idle.filter(|&&id| self.now < self.machines[id].workers_crash_until).count();
                let lacks_room = self.would_overfill(run, self.sound_machines().count());
                (Stop::NoRoom, self.would_overfill(run, members) && (lacks_room || may_be_wrong))
            }
            StopReason::CoordinatorsLost(count) => {
                (Stop::CoordinatorsLost, *count >= 4 && self.coordinators_lost(run) >= *count as usize)
            }
            StopReason::TooFewMachines { .. } => {
                let saved_at = self.checker.advanced_at.get(&run).copied().unwrap_or_default();
                let has_waited = self.now >= saved_at + self.plan.settings.patience;
                (Stop::TooFewMachines, has_waited && (lacks_machines || may_be_wrong))
            }
            StopReason::NoHost { .. } => {
                let mut hosts = self.machines[..self.plan.cluster.machines].iter();
                (Stop::NoHost, !hosts.any(|host| self.is_sound(host)))
            }
            StopReason::DisksFull { .. } => {
                let was_full = |it: &Machine| !it.full_until.is_zero() && self.now < it.full_until + SETTLING;
                (Stop::TooFewMachines, self.machines.iter().any(was_full) && (lacks_machines || may_be_wrong))
            }
            StopReason::MissingPieces { .. } | StopReason::MissingManifest { .. } => {
                (Stop::MissingPieces, lacks_a_piece || may_be_wrong)
            }
            StopReason::RepeatedFailures { .. } => {
                // Workers die with their agent, and cannot work without their files.
                let crashes = |it: &Machine| {
                    let until = it.workers_crash_until.max(it.restarts_until).max(it.read_errors.1);
                    let until = until.max(it.workers_doomed_until);
                    !until.is_zero() && self.now < until + SETTLING
                };
                (Stop::RepeatedFailures, self.machines.iter().any(crashes) && !self.can_go_on(run))
            }
            StopReason::OtherBuild if is_of_other_build => (Stop::OtherBuild, true),
            StopReason::OtherBuild => {
                (Stop::OtherBuild, self.is_saved_by_other_build(run) || self.needs_other_build(run))
            }
            StopReason::BadScenario(_) | StopReason::Upgraded | StopReason::RecomputationDiffers => {
                panic!("the run stopped for no good reason: {reason}")
            }
        };
        let decision = (coordinator, run, reason.clone());
        self.checker.false_stops.retain(|other| *other != decision);
        if !is_true {
            self.narrate(format_args!("m{coordinator} has decided on a false stop of run {run}"));
            self.narrate_disks(run);
            self.checker.false_stops.push(decision);
        }
        if run == RUN {
            self.operator.resumed_by = None;
            self.mark_times(Mark::Stopped(stop), is_true.into());
        }
    }

    fn narrate_disks(&self, run: RunId) {
        for machine in &self.machines {
            let held =
                self.checker.manifests_of(run).filter(|it| machine.disk.holds(&manifest_name(run, it.id)));
            let describe = |it: &Manifest| {
                let lacking = it.pieces().filter(|piece| !machine.disk.holds(&piece.id.to_string())).count();
                format!("{} at {} by build {}, lacking {lacking} pieces", it.id, it.gvt, it.build)
            };
            let (health, held) =
                (if self.is_sound(machine) { "sound" } else { "unsound" }, held.map(describe));
            self.narrate(format_args!("{} is {health}, and has {:?}", machine.address, Vec::from_iter(held)));
        }
    }

    pub(super) fn check_stop(&self, entry: &Entry, record: &Record) {
        if let Outcome::Stopped { reason } = &entry.outcome {
            self.check_reason(machine_at(&record.coordinator), entry.run(), reason);
        }
    }

    pub(super) fn check_reason(&self, coordinator: MachineId, run: RunId, reason: &StopReason) {
        let is_false = self.checker.false_stops.contains(&(coordinator, run, reason.clone()));
        assert!(!is_false, "run {run} stopped for a reason that is not so: {reason}");
    }

    /// Of those that have held office since the run last saved a new checkpoint.
    fn coordinators_lost(&self, run: RunId) -> usize {
        let since = self.checker.advanced_at.get(&run).copied().unwrap_or_default();
        let is_lost = |&(&(machine, incarnation), &seen_at): &(&(MachineId, u64), &Duration)| {
            let machine = &self.machines[machine];
            seen_at > since && (machine.incarnation != incarnation || !self.is_sound(machine))
        };
        self.checker.coordinators.iter().filter(is_lost).count()
    }

    /// Whether the machines that no fault touches have all that the run needs, so that it must not wait for the rest.
    pub(super) fn can_go_on(&self, run: RunId) -> bool {
        self.now > self.register.troubled_until()
            && self.sound_machines().count() >= *self.copies_of(run).end()
            && !self.lacks_a_piece(run)
            && !self.is_saved_by_other_build(run)
            && !self.needs_other_build(run)
            && !self.would_overfill(run, self.sound_machines().count())
    }

    /// Whether the tiles would overfill the workers of so many machines, each having as many as in the last epoch.
    fn would_overfill(&self, run: RunId, machines: usize) -> bool {
        let (subject, Some(work)) = (&self.plan.subject, self.checker.work.get(&run)) else { return false };
        // A run that has an allotment must be given the other machines too, before it may stop.
        let fewest = match work.settings.most_runs_at_once() {
            Some(_) => work.workers_per_machine.iter().copied().min().unwrap_or(0),
            None => self.plan.cluster.cores,
        };
        let places = work.workers_per_machine.iter().copied().filter(|&it| it > 0).chain(repeat(fewest));
        let workers: u32 = places.take(machines).sum();
        let tiles_each = subject.truth.spec.tiles().div_ceil(workers.max(1));
        u64::from(tiles_each) * subject.tile_bytes > work.settings.memory / 100 * FULL_PERCENT
    }

    /// The limits on waiting allow for a patience of 30 s. A longer one is used up three times: before the run stops, and
    /// before the operator's resumption and recomputation are refused.
    pub(super) fn further_patience(&self) -> Duration {
        3 * self.plan.settings.patience.saturating_sub(Duration::from_secs(30))
    }

    pub(super) fn is_sound(&self, machine: &Machine) -> bool {
        let has_settled = machine.disturbed_until.is_zero() || self.now >= machine.disturbed_until + SETTLING;
        machine.agent.is_some() && has_settled
    }

    pub(super) fn sound_machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| self.is_sound(machine))
    }

    /// The checkpoints that the run may go on from, as far as their times go. A finished run goes back to none,
    /// even if it names no GVT.
    fn late_enough(&self, run: RunId) -> impl Iterator<Item = &Manifest> {
        let is_bound =
            |entry: &&Entry| entry.standing == Standing::Current || entry.outcome == Outcome::Finished;
        let entry = self.register.entry_of(run).filter(is_bound);
        self.checker.manifests_of(run).filter(move |it| it.gvt >= entry.map_or(0, |entry| entry.gvt))
    }

    fn is_on_a_sound_disk(&self, name: String) -> bool {
        self.sound_machines().any(|machine| machine.disk.holds(&name))
    }

    /// Whether the sound machines have no whole checkpoint that the run may go on from. If they have only another build's, a
    /// broken one is all that it could go on from, if that is further on, or as far and of the usual build.
    pub(super) fn lacks_a_piece(&self, run: RunId) -> bool {
        let (whole, broken): (Vec<_>, Vec<_>) =
            self.late_enough(run).partition(|it| is_whole(it, |name| self.is_on_a_sound_disk(name)));
        let rank = |it: &Manifest| (it.gvt, is_usual_to_load(it));
        let is_outranked = |whole: &Manifest| {
            broken
                .iter()
                .any(|it| rank(it) > rank(whole) && self.is_on_a_sound_disk(manifest_name(run, it.id)))
        };
        whole.iter().all(|it| !is_usual_to_load(it) && is_outranked(it))
    }

    /// Whether the disks have a whole checkpoint that the run may go on from, but the sound ones none that the usual build can load.
    pub(super) fn needs_other_build(&self, run: RunId) -> bool {
        let is_held = |name: String| self.machines.iter().any(|machine| machine.disk.holds(&name));
        let (usual, others): (Vec<_>, Vec<_>) = self.late_enough(run).partition(|it| is_usual_to_load(it));
        others.iter().any(|it| is_whole(it, is_held))
            && !usual.iter().any(|it| is_whole(it, |name| self.is_on_a_sound_disk(name)))
    }
}
