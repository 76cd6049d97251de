//! Deletes runs. A tombstone goes first into the record, and from there to every disk. The record keeps a few, and counts the rest.
//!
//! Every machine gets every tombstone, whether or not it holds the run. So any one disk that was there since the deletion
//! overrules all the old ones that still have the run.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{Address, Outcome, RunId, Tombstone};
use tidewarp_messages::{PAGE, Refusal, TombstoneAnswer, TombstonePage};

use super::{Coordinator, attempts};
use crate::outbox::Outbox;
use crate::{Census, Entry, Record};

/// So many tombstones stay there as one more copy, in case the disks that have them are lost together.
const KEPT_IN_THE_RECORD: usize = 256;

impl Coordinator {
    pub(super) fn tombstone(&self, run: RunId) -> Option<Tombstone> {
        self.tombstones.get(run).or_else(|| self.record.deleted.get(&run).copied())
    }

    pub(super) fn delete(&mut self, run: RunId) -> Result<(), Refusal> {
        let (is_running, copies) = match self.known(run) {
            Ok(entry) => (entry.outcome == Outcome::Running, entry.demand.copies),
            Err(Refusal::Deleted(_)) => return Ok(()),
            Err(unknown @ Refusal::UnknownRun(_)) => {
                // A submission that was never confirmed may have got as far as its first manifest.
                let lineage = self.record.lineage();
                let left = self.roster.manifests(run).find(|it| it.id.epoch.lineage == lineage);
                (false, left.ok_or(unknown)?.demand.copies)
            }
            Err(refusal) => return Err(refusal),
        };
        if is_running || self.jobs.get(&run).is_some_and(|job| !job.is_repair()) {
            return Err(Refusal::Unfinished(run));
        }
        self.enter_tombstone(Tombstone { run, copies });
        // A lone machine has no rival, and its register may be on the very disk that is to be freed.
        if self.roster.known().count() == 1 {
            self.tombstones.insert(Tombstone { run, copies });
        }
        Ok(())
    }

    pub(super) fn enter_tombstone(&mut self, tombstone: Tombstone) {
        let run = tombstone.run;
        self.record.delete(tombstone);
        self.end_job(run);
        attempts::forget(&mut self.record, run);
        self.answer(run, Err(Refusal::Deleted(run)));
        self.repairs.forget(run);
        self.roster.forget(run);
        self.telemetry.remove(&run);
    }

    /// An agent may know of deletions that an earlier coordinator, or an earlier record, made. One of a run that this
    /// record lists is spread only once the register has it, like any other.
    pub(super) fn take_page(&mut self, page: &TombstonePage) -> TombstoneAnswer {
        let runs: BTreeSet<_> =
            self.record.runs.iter().map(Entry::run).chain(self.jobs.keys().copied()).collect();
        for &tombstone in &page.tombstones {
            if runs.contains(&tombstone.run) {
                self.enter_tombstone(tombstone);
            } else if !self.record.deleted.contains_key(&tombstone.run) {
                self.tombstones.insert(tombstone);
            }
        }
        page.answer(&self.tombstones)
    }

    /// A coordinator that may have been replaced must delete nothing, so the register has each tombstone first.
    pub(super) fn spread_recorded_deletions(
        &mut self,
        now: Duration,
        recorded: &Record,
        outbox: &mut Outbox,
    ) {
        if std::mem::replace(&mut self.spread_revision, recorded.revision) == recorded.revision {
            return;
        }
        if recorded.deleted.values().filter(|&&tombstone| self.tombstones.insert(tombstone)).count() > 0 {
            for (machine, _) in self.roster.alive() {
                self.send_heartbeat(now, machine, self.latest_deletions(machine), outbox);
            }
        }
    }

    pub(super) fn latest_deletions(&self, machine: &Address) -> TombstoneAnswer {
        let digest = self.tombstones.digest();
        let is_behind = self.roster.heartbeat(machine).is_some_and(|it| it.tombstones_written != digest);
        let latest =
            self.record.deleted.keys().take_while(|_| is_behind).filter_map(|&run| self.tombstones.get(run));
        TombstoneAnswer { digest, missing: latest.take(PAGE).collect(), next_page: None }
    }

    /// Makes room in the record, by taking out tombstones that are on enough disks.
    pub(super) fn leave_tombstones_to_disks(&mut self) {
        if let Some(excess @ 1..) = self.record.deleted.len().checked_sub(KEPT_IN_THE_RECORD) {
            let digest = self.tombstones.digest();
            let disks = self.roster.alive().iter().filter(|(_, it)| it.tombstones_written == digest).count();
            let written = self.record.deleted.keys().filter_map(|&run| self.tombstones.get(run));
            let leaving: Vec<_> = written.filter(|it| it.copies as usize <= disks).take(excess).collect();
            leaving.iter().for_each(|tombstone| _ = self.record.change().deleted.remove(&tombstone.run));
        }
        if self.tombstones_on_disks() > self.record.tombstones_on_disks {
            self.record.change().tombstones_on_disks = self.tombstones_on_disks();
        }
    }

    /// Says whether runs that are found on the disks may be entered. If the machines that have spoken lack some of the
    /// tombstones that the record has counted, it can no longer vouch for its list, and the census is taken again.
    pub(super) fn account_for_tombstones(&mut self, now: Duration) -> bool {
        let found = self.tombstones_on_disks();
        if found < self.record.tombstones_on_disks && self.roster.is_ready_for_census(now) {
            let record = self.record.change();
            (record.tombstones_on_disks, record.census) = (found, Census::NotTaken);
        }
        found >= self.record.tombstones_on_disks
    }

    /// Of those that it knows, how many are not in the record.
    fn tombstones_on_disks(&self) -> u64 {
        let in_record = self.record.deleted.keys().filter(|&&run| self.tombstones.contains(run)).count();
        (self.tombstones.count() - in_record) as u64
    }
}
