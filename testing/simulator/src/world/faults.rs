//! Deals the plan's faults. Each fault ends by itself, at a time drawn when it strikes.

use std::time::Duration;

use tidewarp_checkpoint::{Disk, EpochId, Outcome};

use super::machine::{MachineId, machine_at};
use super::{Event, World};
use crate::disk::ReadErrors;
use crate::{Aim, Disks, Fault, Mark};

/// A fault waits no longer than this for its moment.
const LONGEST_AIM: Duration = Duration::from_secs(3);
const LONG_FAULT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct FaultInjector {
    pub has_begun: bool,
    /// The number of the next fault, and the moment that it is still waiting for.
    pub next: usize,
    awaited: Option<Mark>,
    pub struck_at: Duration,
    /// When the last of the faults so far ends.
    pub calm_at: Duration,
    /// What the coordinator was last heard to be doing, in which epoch and at what virtual time.
    pub phase: Option<(Mark, EpochId, u64)>,
}

impl World<'_> {
    pub(super) fn is_calm(&self) -> bool {
        self.injector.has_begun
            && self.injector.next == self.plan.faults.len()
            && self.now >= self.injector.calm_at
    }

    pub(super) fn arm_next_fault(&mut self) {
        let Some(&fault) = self.plan.faults.get(self.injector.next) else { return };
        self.injector.awaited = fault.after;
        let delay = if fault.after.is_some() { LONGEST_AIM } else { fault.delay };
        self.after(delay, Event::Strike(self.injector.next));
    }

    pub(super) fn aim_at(&mut self, moment: Mark) {
        if self.injector.awaited.take_if(|awaited| *awaited == moment).is_some() {
            self.after(self.plan.faults[self.injector.next].delay, Event::Strike(self.injector.next));
        }
    }

    /// Called at the closing cut, which is a fault's last chance to find the run at work.
    pub(super) fn hurry(&mut self) {
        if self.injector.has_begun
            && self.plan.faults.get(self.injector.next).is_some_and(|fault| !fault.may_follow_finish)
        {
            let delay = self.rng.up_to(4 * self.plan.cluster.latency);
            self.after(delay, Event::Strike(self.injector.next));
        }
    }

    pub(super) fn strike(&mut self, number: usize) {
        if number != self.injector.next {
            return;
        }
        let fault = self.plan.faults[number].fault;
        let lengths = self.rng.pick(match fault {
            Fault::LongAbsence | Fault::DeadlyRun => &[(60_000, 70_000)],
            Fault::Drain => &[(1, 300), (2000, 8000), (8000, 20_000), (8000, 20_000)],
            Fault::HeldUpDeletion => &[(1, 300), (2000, 8000), (8000, 20_000)],
            Fault::Blackout(_) => &[(2000, 8000), (8000, 20_000), (8000, 70_000)],
            Fault::DyingWorkers | Fault::HungDisk | Fault::StarvedWorker | Fault::StarvedMachine => {
                &[(300, 4000), (2000, 20_000), (45_000, 70_000)]
            }
            Fault::DyingZones | Fault::RestartingAgent | Fault::DoomedWorkers | Fault::FilteredPort => {
                &[(2000, 20_000), (45_000, 70_000)]
            }
            _ => &[(1, 300), (1, 300), (300, 4000), (300, 4000), (2000, 8000), (8000, 70_000)],
        });
        let (length, victim) = (self.rng.millis(lengths.0..lengths.1), self.choose_victim());
        let coordinator = self.register.record.as_ref().map(|record| machine_at(&record.coordinator));
        let aim = self.script.aim(Aim { victim, length, chance: self.rng.0 }, coordinator);
        let (length, victim) = (aim.length, aim.victim.filter(|it| self.survivors().contains(it)).or(victim));
        self.rng.0 = aim.chance;
        (self.injector.next, self.injector.awaited) = (number + 1, None);
        self.injector.struck_at = self.now;
        self.mark_circumstances();
        self.checker.logged.clear();
        let touched = victim.map_or(Vec::new(), |victim| self.inflict(fault, victim, self.now + length));
        self.narrate(format_args!("FAULT {fault:?} for {length:.3?} on {touched:?}"));
        self.mark(Mark::Struck(fault));
        self.mark_losses();
        self.note_lost_settings();

        let until = self.now + length;
        self.injector.calm_at = self.injector.calm_at.max(until);
        self.copies.note_fault(fault, self.now, until);
        touched.into_iter().for_each(|machine| extend(&mut self.machines[machine].disturbed_until, until));
        self.arm_next_fault();
    }

    /// The coordinator more often than chance would have it.
    fn choose_victim(&mut self) -> Option<MachineId> {
        let coordinator = self.register.record.as_ref().map(|record| machine_at(&record.coordinator));
        let coordinator = coordinator.filter(|&machine| !self.machines[machine].is_destroyed);
        coordinator.filter(|_| self.rng.one_in(4)).or(self.rng.pick_any(self.survivors()))
    }

    fn mark_circumstances(&mut self) {
        let published = self.checker.published.as_ref().map(|manifest| manifest.id);
        let is_running = self.register.entry().is_some_and(|entry| entry.outcome == Outcome::Running);
        let is_recovering = is_running && published.is_some_and(|id| id.epoch != self.checker.epoch());
        let is_saving = matches!(self.injector.phase, Some((Mark::Cut | Mark::Assembly, ..)))
            || self.checker.manifests.keys().next_back().copied() > published;
        self.mark_times(Mark::FaultDuringRecovery, is_recovering.into());
        self.mark_times(Mark::FaultDuringSaving, (is_running && !is_recovering && is_saving).into());
        self.mark_times(Mark::FaultDuringMigration, self.has_tiles_in_transit().into());
    }

    /// Gives the machines that it touched.
    fn inflict(&mut self, fault: Fault, victim: MachineId, until: Duration) -> Vec<MachineId> {
        let (everyone, epoch) = (self.survivors(), self.checker.epochs());
        let machine = &mut self.machines[victim];
        let worker = self.rng.pick_any(machine.workers.values().copied());
        match fault {
            Fault::SlowNetwork => extend(self.network.slow_until.entry(victim).or_default(), until),
            Fault::DistantMachine => self.network.distant = Some((victim, self.now..until)),
            Fault::SlowDisk => extend(&mut machine.slow_disk_until, until),
            Fault::FullDisk => extend(&mut machine.full_until, until),
            Fault::CutFromRegister => extend(&mut machine.cut_from_register_until, until),
            Fault::BrokenLink => return self.break_any_link().into_iter().flatten().collect(),
            Fault::BrokenChannel => return self.break_any_channel().into_iter().flatten().collect(),
            Fault::Isolation | Fault::CutFromPeers => {
                if fault == Fault::Isolation {
                    extend(&mut machine.cut_from_register_until, until);
                }
                self.partition(&[victim], &everyone, until);
                self.partition(&everyone, &[victim], until);
            }
            Fault::Split | Fault::OneWaySplit => {
                self.split(victim, fault == Fault::OneWaySplit, until);
                return everyone;
            }
            Fault::PartialPartition => {
                let other =
                    self.rng.pick_any(everyone.into_iter().filter(|&it| it != victim)).unwrap_or(victim);
                self.network.cut(victim, other, until);
                if self.rng.one_in(2) {
                    self.network.cut(other, victim, until);
                }
                return vec![victim, other];
            }
            Fault::RegisterDown | Fault::FlakyRegister | Fault::FreshRegister => {
                let register = &mut self.register;
                let is_flaky = fault == Fault::FlakyRegister;
                extend(if is_flaky { &mut register.flaky_until } else { &mut register.down_until }, until);
                if fault == Fault::FreshRegister {
                    register.forget();
                }
                return Vec::new();
            }
            Fault::FullRegister => {
                extend(&mut self.register.full_until, until);
                return Vec::new();
            }
            Fault::PausedWorker => {
                worker.into_iter().for_each(|pid| extend(&mut self.workers[pid].paused_until, until))
            }
            Fault::PausedAgent | Fault::PausedMachine => {
                match &mut machine.agent {
                    Some(agent) if self.script.stops_clocks_in_pauses() => {
                        agent.born += until.saturating_sub(agent.paused_until.max(self.now))
                    }
                    Some(_) => self.surplus.note_pause(victim, self.now, until),
                    None => {}
                }
                machine.agent.iter_mut().for_each(|agent| extend(&mut agent.paused_until, until));
                for &pid in machine.workers.values().filter(|_| fault == Fault::PausedMachine) {
                    extend(&mut self.workers[pid].paused_until, until);
                }
            }
            Fault::HungDisk => extend(&mut machine.writes_hang_until, until),
            Fault::StarvedWorker => {
                worker.into_iter().for_each(|pid| extend(&mut self.workers[pid].starved_until, until))
            }
            Fault::StarvedMachine => {
                extend(&mut machine.starved_until, until);
                machine.workers.values().for_each(|&pid| extend(&mut self.workers[pid].starved_until, until));
            }
            Fault::LongEvent => {
                let time = (until - self.now).min(self.plan.settings.worker_timeout * 3 / 4);
                worker.into_iter().for_each(|pid| self.workers[pid].compute(self.now, time));
                return Vec::new();
            }
            Fault::KilledWorker | Fault::DyingWorkers => {
                if fault == Fault::DyingWorkers || until > self.now + LONG_FAULT {
                    extend(&mut machine.workers_crash_until, until);
                }
                worker.into_iter().for_each(|pid| self.kill_worker(pid));
            }
            Fault::DoomedWorkers => {
                extend(&mut machine.workers_doomed_until, until);
                worker.into_iter().for_each(|pid| self.kill_worker(pid));
            }
            Fault::ScarceMemory => {
                self.machines.iter_mut().for_each(|it| extend(&mut it.memory_scarce_until, until));
                return Vec::new();
            }
            Fault::FilteredPort => self.partition(&everyone, &[victim], until),
            Fault::DyingZones => return self.kill_workers_elsewhere(victim, until),
            Fault::RestartingAgent => self.restart_again_and_again(victim, until),
            Fault::VanishedFiles => self.remove_files(victim),
            Fault::KilledAgent => self.bring_down(victim, until, true),
            Fault::OtherBuild => self.start_other_build(&[victim], until),
            Fault::OtherBuildOnTwo => {
                let pair = vec![victim, (victim + 1) % self.machines.len()];
                self.start_other_build(&pair, until);
                return pair;
            }
            Fault::UnknownRecord => {
                extend(&mut self.register.unknown_until, until);
                if self.rng.one_in(2) {
                    self.register.forget();
                }
                return Vec::new();
            }
            Fault::PowerCut => self.bring_down(victim, until, false),
            Fault::ZoneOutage => {
                let is_fellow = |&it: &MachineId| self.plan.zone_of(it) == self.plan.zone_of(victim);
                let zone: Vec<_> = everyone.into_iter().filter(is_fellow).collect();
                zone.iter().for_each(|&machine| self.bring_down(machine, until, false));
                return zone;
            }
            Fault::LossyNetwork => {
                extend(&mut self.network.lossy_until, until);
                return everyone;
            }
            Fault::StolenTime => {
                self.steal_time(victim, until);
                return Vec::new();
            }
            Fault::BitRot => {
                for name in machine.disk.list().unwrap_or_default() {
                    if self.rng.one_in(3) {
                        machine.disk.rot(&name, &mut self.rng);
                    }
                }
            }
            Fault::PowerCutOnAll => {
                for &machine in &everyone {
                    let outage = self.rng.up_to(until - self.now);
                    self.bring_down(machine, self.now + outage, false);
                }
                // Members that agents supervise never start again, but an operator's etcd does.
                if !self.rng.one_in(3) {
                    self.register.forget();
                }
                return everyone;
            }
            Fault::LongAbsence => {
                let has_power = self.rng.one_in(2);
                self.bring_down(victim, until, has_power);
                // It counts as disturbed from when it boots, which a blackout may bring forward.
                return Vec::new();
            }
            Fault::Blackout(disks) => return self.black_out(disks, until),
            Fault::ReadErrors | Fault::ReadErrorsOnAll => {
                let victims = if fault == Fault::ReadErrors { vec![victim] } else { everyone };
                let (one_in, salt) = (self.rng.pick(&[1, 1, 3]), self.rng.word());
                let errors = ReadErrors { one_in, salt, of_listings: self.rng.one_in(3) };
                for &id in &victims {
                    self.machines[id].read_errors = (errors, until.max(self.machines[id].read_errors.1));
                }
                return victims;
            }
            Fault::LateCommand => {
                self.repeat_an_old_command();
                return Vec::new();
            }
            Fault::OtherCancel | Fault::OtherResume => {
                self.command_other_run(fault == Fault::OtherCancel);
                return Vec::new();
            }
            Fault::ResumeWithOtherCopies => {
                self.resume_with_other_copies();
                return Vec::new();
            }
            Fault::HeldUpCommand => {
                self.hold_up_a_command();
                return Vec::new();
            }
            Fault::ResumeWithFewSettings => {
                self.resume_with_few_settings();
                return Vec::new();
            }
            Fault::HeldUpDeletion => {
                self.delete_some_run(until);
                return Vec::new();
            }
            Fault::CommandArrives => {
                self.release_held_up_commands();
                return Vec::new();
            }
            Fault::CalledOff => {
                self.call_off_a_submission();
                return Vec::new();
            }
            Fault::ReusedId => {
                self.reuse_id();
                return Vec::new();
            }
            Fault::DeadlyRun | Fault::Deletion => {
                if fault == Fault::Deletion {
                    self.delete_some_run(self.now)
                } else {
                    self.submit_deadly_run(until)
                }
                return Vec::new();
            }
            Fault::Drain => self.drain(victim, until),
            Fault::OldDisk => self.age_disk(victim, until),
            Fault::EmptyDisk => self.lose_disk(victim, until, false),
            Fault::DestroyedMachine => self.lose_disk(victim, until, true),
            Fault::LostPiece => {
                let manifest = self.checker.published.clone();
                let piece = self.rng.pick_any(manifest.iter().flat_map(|manifest| manifest.pieces().skip(1)));
                let holders =
                    Vec::from_iter(piece.iter().flat_map(|it| &it.holders).map(|it| machine_at(it)));
                let is_for_good = self.rng.one_in(3);
                holders.iter().for_each(|&holder| self.lose_disk(holder, until, is_for_good));
                return holders;
            }
            Fault::CorruptFiles => {
                let share = self.rng.pick(&[1, 3, 8]);
                for name in machine.disk.list().unwrap_or_default() {
                    if !name.ends_with(".draft") && self.rng.one_in(share) {
                        machine.disk.damage(&name, epoch, &mut self.rng);
                    }
                }
            }
            Fault::NewMachine | Fault::Cancel | Fault::Resume | Fault::OtherRun => {
                match fault {
                    Fault::NewMachine => self.add_machine(),
                    Fault::Cancel => self.cancel(),
                    Fault::OtherRun => self.submit_other_run(),
                    _ => self.resume_differently(),
                }
                return Vec::new();
            }
        }
        vec![victim]
    }

    /// Divides the machines in two. The register may be on either side, or on both.
    fn split(&mut self, victim: MachineId, is_one_way: bool, until: Duration) {
        let (near, far): (Vec<_>, Vec<_>) =
            self.survivors().into_iter().partition(|&machine| machine == victim || self.rng.one_in(3));
        let (near, far) = if self.rng.one_in(2) { (near, far) } else { (far, near) };
        self.partition(&near, &far, until);
        if !is_one_way {
            self.partition(&far, &near, until);
        }
        if self.rng.one_in(2) {
            near.iter()
                .for_each(|&machine| extend(&mut self.machines[machine].cut_from_register_until, until));
        }
    }

    fn partition(&mut self, senders: &[MachineId], receivers: &[MachineId], until: Duration) {
        for &from in senders {
            receivers.iter().for_each(|&to| self.network.cut(from, to, until));
        }
    }

    /// All machines and the register lose power. They are soon back, even those that were away, but for one of those that
    /// were up. Only that one is sure to have its disk as it was, and it is the one that is given.
    fn black_out(&mut self, disks: Disks, until: Duration) -> Vec<MachineId> {
        let were_up: Vec<_> = self.living_agents().iter().map(|life| life.machine).collect();
        let slow = self.rng.pick_any(were_up.iter().copied());
        for id in self.survivors() {
            let back = if Some(id) == slow { until } else { self.now + self.rng.millis(0..2000) };
            self.machines[id].down_until = back;
            match disks {
                _ if Some(id) == slow || !were_up.contains(&id) => self.bring_down(id, back, false),
                Disks::Intact => self.bring_down(id, back, false),
                Disks::Old => self.age_disk(id, back),
                Disks::Empty => self.lose_disk(id, back, false),
            }
            extend(&mut self.machines[id].disturbed_until, back);
        }
        self.register.forget();
        slow.into_iter().collect()
    }

    fn age_disk(&mut self, id: MachineId, until: Duration) {
        self.bring_down(id, until, false);
        self.mark_times(Mark::KnownDecayRestored, self.machines[id].disk.backup_hides_known_rot().into());
        self.machines[id].disk.restore_backup(self.checker.epochs());
        self.machines[id].disk.expose_losses(self.now);
        self.machines[id].disk_changed_at = self.now;
    }

    pub(super) fn lose_disk(&mut self, id: MachineId, until: Duration, is_for_good: bool) {
        self.bring_down(id, until, false);
        self.machines[id].disk.erase(self.checker.epochs());
        self.machines[id].disk.expose_losses(self.now);
        self.machines[id].is_destroyed |= is_for_good;
    }
}

fn extend(until: &mut Duration, at_least: Duration) {
    *until = at_least.max(*until);
}
