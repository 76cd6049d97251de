//! A cluster says nothing that is not news: it logs a lasting fault once, and at rest it leaves the register alone.

use std::time::Duration;

use tidewarp_catalog::Entry;
use tidewarp_coordinator::Record;

use super::World;
use super::checker::is_whole;
use super::machine::MachineId;
use crate::{Ending, Mark};

/// Longer than any wait before a repair is tried again.
const SILENCE: Duration = Duration::from_secs(35);
/// Time for every run to use up its patience, and for its stop to be put on the disks.
const LONGEST_UNREST: Duration = Duration::from_secs(150);
/// Resting costs more steps than most seeds do, so only one in this many does it.
const ONE_IN: u64 = 4;

impl World<'_> {
    /// A fault may be logged again once something has happened: another fault, a command or a checkpoint.
    pub(super) fn check_log_line(&mut self, machine: MachineId, line: &str) {
        assert!(!line.contains("gone back in time"), "m{machine} doubts a record that was never put back");
        let fault = line.split_once(" ended: ").map_or(line, |(_epoch, why)| why);
        let is_fault = fault != line || line.contains("refused a write") || line.contains("a saved file is");
        if line.starts_with("coordinating") {
            self.checker.logged.clear();
        }
        let is_news = !is_fault || self.checker.logged.insert((machine, fault.into()));
        assert!(is_news || self.script.has_tampered(), "m{machine} logs the same fault again: {line}");
    }

    /// A checkpoint counts once, as it is recorded. The members hear of it later than the coordinator, or never.
    pub(super) fn note_checkpoints(&mut self, record: &Record) {
        for old in self.register.record.iter().flat_map(|old| old.runs.entries()) {
            let Some(new) = record.entry(old.run()).map(|entry| entry.settled) else { continue };
            if old.settled.epoch == new.epoch && new.sequence.checked_sub(old.settled.sequence) == Some(1) {
                self.checker.logged.clear();
                self.checker.advanced_at.insert(old.run(), self.now);
            }
        }
    }

    /// Some machine that says that it lacks a file, though every run is whole and has its copies.
    fn false_alarm(&self) -> Option<MachineId> {
        let is_held = |name: String| self.machines.iter().any(|it| it.disk.holds(&name));
        let can_be_mended = |entry: &Entry| {
            self.manifest_of(entry).is_some_and(|it| it.owed.pieces.is_empty() && is_whole(it, is_held))
                && *self.copies_of(entry.run()).end() <= self.survivors().len()
        };
        let mut entries = self.register.record.iter().flat_map(|it| it.runs.entries());
        let mut agents = self.machines.iter().map(|it| it.agent.as_ref());
        let alarmed = agents.position(|it| it.is_some_and(|it| it.state.copy_status().bad_files > 0));
        alarmed.filter(|_| entries.all(can_be_mended))
    }

    /// Ends the seed once every other run has ended and every deletion is complete, or first waits for the register to be left alone.
    pub(super) fn end_at_rest(&mut self, ending: Ending) {
        let has_other_runs =
            self.register.record.iter().any(|record| record.runs.unfinished().next().is_some());
        if (has_other_runs && self.plan.awaits_other_runs) || !self.are_deletions_complete() {
            return;
        }
        if self.other_users.are_waiting()
            || self.surplus.has_debts()
            || self.breach_of_copies(usize::MAX).is_some()
        {
            return;
        }
        if !self.plan.seed.is_multiple_of(ONE_IN) || has_other_runs {
            return self.end(ending);
        }
        let since = *self.checker.resting_since.get_or_insert(self.now);
        let deadline = since + LONGEST_UNREST + self.further_patience();
        assert!(self.register.written_at < deadline, "a cluster at rest goes on writing");
        if self.now > self.register.written_at.max(since) + SILENCE {
            // A scrub may have found some decay just now.
            if let Some(machine) = self.false_alarm() {
                return assert!(self.now < deadline, "m{machine} still counts bad files");
            }
            self.mark(Mark::Rested);
            self.end(ending);
        }
    }
}
