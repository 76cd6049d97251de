//! Deletes runs. An agent removes a run's files only on reading its tombstone.

use tidewarp_catalog::Item;
use tidewarp_checkpoint::{Outcome, RunId, Tombstone};
use tidewarp_messages::Refusal;

use super::{Coordinator, attempts};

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
        self.refuse_all(run, &Refusal::Deleted(run));
        self.repairs.forget(run);
        self.roster.forget(run);
        self.telemetry.remove(&run);
    }
}
