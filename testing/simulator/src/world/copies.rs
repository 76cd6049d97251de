//! The rule on copies, judged from the disks themselves, and the faults that are aimed at it.
//!
//! Each piece that a run's manifest names has as many intact copies as the run asks for, in as many zones as there are or else far apart in the list,
//! on the machines that the manifest names. No seed ends until that holds for every run, and it may not be broken for long.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{Disk, Manifest, Outcome, PieceId, PieceRef, manifest_name};

use super::checker::is_whole;
use super::machine::{MachineId, machine_at};
use super::stops::SETTLING;
use super::{Event, World};
use crate::{Fault, Mark};

/// Time to find a copy that has decayed, and then to replace it, or to use up the run's patience if it was the last.
const LONGEST_BREACH: Duration = Duration::from_secs(180);
/// If files have vanished and all else is well: 10 s to notice, 2 s to begin, and time for the repairs.
const LONGEST_SIMPLE_BREACH: Duration = Duration::from_secs(20);
const LOOK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Copies {
    /// When the rule was last seen to hold, or else when the last fault ends that can keep copies from being made.
    owed_from: Duration,
    next_look: Duration,
    /// Since when nothing has stood in the way of a repair.
    simple_since: Option<Duration>,
    /// Whether any fault has done more than kill workers.
    has_lost_more_than_workers: bool,
    /// Those that have struck, but for other people's runs.
    faults: Vec<Fault>,
}

impl Copies {
    pub fn note_fault(&mut self, fault: Fault, now: Duration, until: Duration) {
        let kills_workers = matches!(fault, Fault::DyingWorkers | Fault::DyingZones);
        let allows_repair = kills_workers || matches!(fault, Fault::RestartingAgent | Fault::VanishedFiles);
        self.owed_from = self.owed_from.max(if allows_repair { now } else { until });
        self.has_lost_more_than_workers |= !kills_workers;
        self.faults.extend((fault != Fault::OtherRun).then_some(fault));
    }

    /// Whether a proof may have been long on its way, or a clock may not have shown how old it is.
    pub fn may_delay_proofs(&self) -> bool {
        use Fault::{
            BitRot, DestroyedMachine, EmptyDisk, KilledAgent, PowerCut, SlowDisk, StolenTime, VanishedFiles,
        };
        let is_plain = |it: &Fault| {
            matches!(
                it,
                BitRot
                    | DestroyedMachine
                    | EmptyDisk
                    | KilledAgent
                    | PowerCut
                    | SlowDisk
                    | StolenTime
                    | VanishedFiles
            )
        };
        !self.faults.iter().all(is_plain)
    }

    fn deadline(&self, further_patience: Duration) -> Duration {
        let simple_since =
            if self.faults == [Fault::VanishedFiles] { Some(Duration::ZERO) } else { self.simple_since };

        let soon =
            simple_since.map_or(Duration::MAX, |then| then.max(self.owed_from) + LONGEST_SIMPLE_BREACH);
        soon.min(self.owed_from + LONGEST_BREACH + further_patience)
    }
}

impl World<'_> {
    /// Removes one file from under a living agent, or some, or all.
    pub(super) fn remove_files(&mut self, id: MachineId) {
        let (disk, epoch) = (&mut self.machines[id].disk, self.checker.epochs());
        let names = disk.list().unwrap_or_default();
        let doomed: Vec<_> = match self.rng.below(3) {
            0 => self.rng.pick_any(&names).into_iter().cloned().collect(),
            1 => names.into_iter().filter(|_| self.rng.one_in(3)).collect(),
            _ => names,
        };
        disk.lose(&doomed, epoch);
    }

    /// Kills every worker outside this machine's zone, and each that is started there. Gives the machines there.
    pub(super) fn kill_workers_elsewhere(&mut self, spared: MachineId, until: Duration) -> Vec<MachineId> {
        let mut victims = self.survivors();
        victims.retain(|&id| self.plan.zone_of(id) != self.plan.zone_of(spared));
        for &id in &victims {
            let machine = &mut self.machines[id];
            machine.workers_crash_until = machine.workers_crash_until.max(until);
            Vec::from_iter(machine.workers.values().copied()).into_iter().for_each(|it| self.kill_worker(it));
        }
        victims
    }

    /// An agent *keeps* restarting only from its second death.
    pub(super) fn restart_again(&mut self, id: MachineId, until: Duration) {
        self.machines[id].restarts_until = until.max(self.machines[id].restarts_until);
        self.restart_again_and_again(id, until);
    }

    pub(super) fn restart_again_and_again(&mut self, id: MachineId, until: Duration) {
        let outage = self.rng.millis(0..2000);
        self.bring_down(id, until.min(self.now + outage), true);
        let period = outage + self.rng.millis(1000..4000);
        if self.now + period < until {
            self.after(period, Event::Restart(id, until));
        }
    }

    pub(super) fn review_copies(&mut self) {
        if self.now < self.copies.next_look {
            return;
        }
        self.copies.next_look = self.now + LOOK_INTERVAL;
        self.review_debts();
        let now = self.now;
        self.copies.simple_since = self.is_repair_simple().then(|| self.copies.simple_since.unwrap_or(now));
        let breaches = Vec::from_iter(self.breaches(self.sound_machines().count()));

        match breaches.first() {
            Some(breach) => assert!(self.now < self.copies.deadline(self.further_patience()), "{breach}"),
            None => self.copies.owed_from = self.copies.owed_from.max(self.now),
        }
    }

    /// Whether the faults are over, and every file has a copy left and none that only a slow scrub would find decayed.
    fn is_repair_simple(&self) -> bool {
        let disks = || self.machines.iter().map(|machine| &machine.disk);
        let is_rotten = |name: &str| disks().any(|disk| disk.has_unnoticed_rot(name));
        let is_held = |name: &str| disks().any(|disk| disk.holds(name));
        let is_simple = |entry| {
            self.manifest_of(entry).is_some_and(|it| is_whole(it, |name| is_held(&name) && !is_rotten(&name)))
        };
        self.is_settled()
            && self.register.record.iter().flat_map(|record| record.runs.entries()).all(is_simple)
    }

    pub(super) fn manifest_of(&self, entry: &Entry) -> Option<&Manifest> {
        let with_id = |id| self.checker.manifests_of(entry.run()).find(|manifest| manifest.id == id);
        with_id(entry.saved).or_else(|| with_id(entry.manifest))
    }

    /// A machine need not be able to simulate to keep copies, so dying workers are no reason to leave out its zone.
    pub(super) fn check_zones(&self, new: &Manifest) {
        let are_all_up = !self.copies.has_lost_more_than_workers
            || (self.is_calm() && self.now >= self.injector.calm_at + 2 * SETTLING);
        if are_all_up && self.checker.epoch() == new.id.epoch {
            for piece in new.pieces() {
                let zones = self.zones_of(piece.holders.iter().map(|holder| machine_at(holder)));
                assert!(zones >= self.zones_wanted(new), "{} was saved in too few zones", piece.id);
                let holders = Vec::from_iter(piece.holders.iter().map(|holder| machine_at(holder)));
                assert!(
                    !self.lack_a_computer(&holders, new),
                    "{} was saved on too few computers: {holders:?}",
                    piece.id
                );
                assert!(
                    self.lie_apart(&holders, new) || !self.copies.faults.is_empty(),
                    "{} was saved on machines that are too near in the list: {holders:?}",
                    piece.id
                );
            }
        }
    }

    pub(super) fn breach_of_copies(&self, machines: usize) -> Option<String> {
        self.breaches(machines).next()
    }

    /// One for each run that has any, if so many machines are enough for its copies.
    fn breaches(&self, machines: usize) -> impl Iterator<Item = String> {
        let entries = self.register.record.iter().flat_map(|record| record.runs.entries());
        entries
            .filter(move |it| *self.copies_of(it.run()).end() <= machines)
            .filter_map(|it| self.breach_in(it))
    }

    /// What has no copy at all cannot be repaired, and then the run must say that it is stopped.
    fn breach_in(&self, entry: &Entry) -> Option<String> {
        let (run, is_stopped) = (entry.run(), matches!(entry.outcome, Outcome::Stopped { .. }));
        let manifest = self.manifest_of(entry)?;
        let exists = |name: &str| self.machines.iter().any(|machine| machine.disk.holds(name));
        let own_name = manifest_name(run, manifest.id);
        if is_stopped && !exists(&own_name) {
            return None;
        }
        let named = |piece: &PieceRef| piece.holders.iter().map(|holder| machine_at(holder)).collect();
        let pieces = manifest.pieces().map(|piece| (piece.id.to_string(), named(piece)));
        // Any disk's manifest will do for a reader, but the scenario's holders are the ones that are sure to be named.
        let has_scenario = exists(&manifest.scenario.id.to_string());
        let keepers = if has_scenario { named(&manifest.scenario) } else { self.survivors() };
        let files = pieces.chain([(own_name, keepers)]);
        // A run that cannot open an epoch writes no manifest, but each of its tries takes an inventory of every disk.
        let is_waiting = (entry.outcome == Outcome::Running || self.is_resuming(run))
            && (self.lacks_a_piece(run)
                || self.needs_other_build(run) && !self.is_other_build_in_office(manifest.build));
        files.filter(|(name, _)| !is_stopped || exists(name)).find_map(|(name, named)| {
            let mut holders = if is_waiting { self.survivors() } else { named };
            holders.retain(|&id| self.machines[id].disk.holds(&name));
            if holders.len() < manifest.settings.copies as usize {
                return Some(format!("{name} was left with too few copies, on {holders:?}"));
            }
            if !is_waiting && !self.lie_apart(&holders, manifest) {
                return Some(format!(
                    "{name} was left on machines that are too near in the list: {holders:?}"
                ));
            }
            if !is_waiting && self.lack_a_computer(&holders, manifest) {
                return Some(format!("{name} was left on too few computers: {holders:?}"));
            }
            (self.zones_of(holders.iter().copied()) < self.zones_wanted(manifest))
                .then(|| format!("{name} was left in too few zones, on {holders:?}"))
        })
    }

    /// A repair passes over a full disk, but its copy must stay if it is the only far one.
    pub(super) fn check_distance_without(&self, machine: MachineId, piece: PieceId) {
        let is_harmless = |it: &Fault| matches!(it, Fault::FullDisk | Fault::PowerCut | Fault::StolenTime);
        let is_seen = self.story.marks.contains_key(&Mark::DiskRefusedWrite);
        let Some(manifest) = self.checker.manifests_of(piece.history.run).last() else { return };
        let others = Vec::from_iter(self.holders_of(piece));
        assert!(
            !(is_seen
                && self.now < self.machines[machine].full_until
                && self.copies.faults.iter().all(is_harmless))
                || self.lie_apart(&others, manifest)
                || !self.lie_apart(&[&others[..], &[machine]].concat(), manifest),
            "m{machine} freed the only far copy of {piece}"
        );
    }

    /// Without zones, no stretch of the list that is as long as the hosts divided by the copies has two of them.
    fn lie_apart(&self, holders: &[MachineId], manifest: &Manifest) -> bool {
        let (hosts, copies) = (self.plan.cluster.machines, manifest.settings.copies as usize);
        let gap = self.survivors().into_iter().filter(|&it| it < hosts).count() / copies;
        let mut apart = Vec::from_iter(holders.iter().copied());
        apart.sort_unstable();
        // Those that have joined are in no list.
        apart.dedup_by(|next, last| *next < hosts && *next < *last + gap);
        let shares_computers =
            !self.plan.cluster.computers.is_empty() || (1..hosts).any(|it| self.script.chassis_of(it) != it);
        apart.len() >= copies || self.plan.zones > 0 || shares_computers
    }

    /// Zones come first, and may need two agents of one computer.
    fn lack_a_computer(&self, holders: &[MachineId], manifest: &Manifest) -> bool {
        let computers = |machines: &[MachineId]| {
            let is_first =
                |&at: &usize| !machines[..at].iter().any(|&it| self.are_on_one_computer(it, machines[at]));
            (0..machines.len()).filter(is_first).count()
        };
        !self.plan.cluster.computers.is_empty()
            && self.plan.zones == 0
            && computers(holders) < computers(&self.survivors()).min(manifest.settings.copies as usize)
    }

    fn zones_wanted(&self, manifest: &Manifest) -> usize {
        self.zones_of(self.survivors().into_iter()).min(manifest.settings.copies as usize)
    }

    pub(super) fn zones_of(&self, machines: impl Iterator<Item = MachineId>) -> usize {
        BTreeSet::from_iter(machines.map(|id| self.plan.zone_of(id))).len()
    }
}
