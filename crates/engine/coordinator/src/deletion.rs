//! Deletes runs, at a user's word or once they are old. An agent removes a run's files only on reading its tombstone.

use std::time::Duration;

use tidewarp_catalog::{Entry, Item};
use tidewarp_checkpoint::{Outcome, RunId, Tombstone};
use tidewarp_messages::Refusal;

use super::{Coordinator, attempts};

const RETENTION_INTERVAL: Duration = Duration::from_secs(1);
const MOST_EXPIRING_AT_ONCE: usize = 256;

impl Coordinator {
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
        let tombstone = Item::Deleted(Tombstone { run, copies });
        // A lone machine has no rival, and its register may be on the very disk that is to be freed.
        if self.roster.known().count() == 1 {
            self.replication.merge(&tombstone);
        }
        self.record.push(tombstone);
        self.forget_deleted(run);
        Ok(())
    }

    pub(super) fn forget_deleted(&mut self, run: RunId) {
        self.end_job(run);
        attempts::forget(&mut self.record, run);
        self.answer(run, Err(Refusal::Deleted(run)));
        self.repairs.forget(run);
        self.roster.forget(run);
        self.telemetry.remove(&run);
    }

    /// Deletes the runs that have been finished for longer than the operator keeps them.
    pub(super) fn expire(&mut self, now: Duration) {
        let Some(keep) = self.keep.filter(|_| now >= self.next_expiry && self.record.has_room()) else {
            return;
        };
        self.next_expiry = now + RETENTION_INTERVAL;
        let cutoff = self.record.wall_clock.saturating_sub(keep.as_millis().try_into().unwrap_or(u64::MAX));
        let old = self.record.runs.entries().take_while(|it| it.submitted < cutoff);
        let expired = old.filter(|it| it.outcome == Outcome::Finished && it.decided < cutoff);
        for entry in Vec::<Entry>::from_iter(expired.take(MOST_EXPIRING_AT_ONCE).cloned()) {
            if entry.decided == 0 {
                // Its manifests do not say when it finished, so its age counts from now.
                self.record.decide(entry);
            } else if self.delete(entry.run()).is_ok() {
                tracing::info!(run = %entry.run(), "deleting a finished run that is older than --keep");
            }
        }
    }
}
