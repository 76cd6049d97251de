//! Deletes runs. An agent removes a run's files only on reading its tombstone.

use tidewarp_catalog::{Grounds, Item, Ticket, Witness};
use tidewarp_checkpoint::{Outcome, RunId, Tombstone};
use tidewarp_messages::Refusal;

use super::{Census, Coordinator, attempts};

impl Coordinator {
    pub(super) fn delete(&mut self, run: RunId, after: Ticket) -> Result<(), Refusal> {
        let is_going = self.record.entry(run).is_some_and(|it| it.outcome == Outcome::Running);
        let has_commands = self.record.runs.get(run).and_then(Item::decisions);
        if !is_going && has_commands.is_some_and(|it| !it.were_all_seen_by(after)) {
            return Err(Refusal::Overtaken(run));
        }
        let witness = self.record.entry(run).map(Witness::of);
        self.delete_on(run, witness.map_or(Grounds::Unknown, |it| Grounds::Command(it.into())))
    }

    /// The run may be going here, if this cluster has missed its end.
    pub(super) fn adopt_deletion(&mut self, witness: Witness) -> Result<(), Refusal> {
        let run = witness.history.run;
        match self.known(run) {
            Err(Refusal::Deleted(_)) => Ok(()),
            Err(refusal) => Err(refusal),
            Ok(entry) if !witness.covers(entry) => Err(Refusal::Overtaken(run)),
            // A machine that is unheard may know of a hold.
            Ok(_) if self.record.census != Census::Complete => {
                Err(Refusal::NotYet(self.record.explain_absence().to_string()))
            }
            Ok(entry) => {
                self.bury(Tombstone { run, copies: entry.demand.copies }, Grounds::Command(witness.into()));
                Ok(())
            }
        }
    }

    pub(super) fn delete_on(&mut self, run: RunId, grounds: Grounds) -> Result<(), Refusal> {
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
        if is_running || self.jobs.contains_key(&run) {
            return Err(Refusal::Unfinished(run));
        }
        self.bury(Tombstone { run, copies }, grounds);
        Ok(())
    }

    fn bury(&mut self, tombstone: Tombstone, grounds: Grounds) {
        let (run, tombstone) = (tombstone.run, Item::Deleted(tombstone, grounds));
        // A lone machine has no rival, and its register may be on the very disk that is to be freed.
        if self.roster.known().count() == 1 {
            self.replication.merge(&tombstone);
        }
        self.record.push(tombstone);
        self.forget_deleted(run);
    }

    pub(super) fn forget_deleted(&mut self, run: RunId) {
        self.end_job(run);
        attempts::forget(&mut self.record, run);
        self.refuse_all(run, &Refusal::Deleted(run));
        self.repairs.forget(run);
        self.roster.forget(run);
        self.telemetry.remove(&run);
        self.repeats.remove(&run);
    }
}
