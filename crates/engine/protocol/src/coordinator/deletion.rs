//! Deletes runs. The record lists them, and each machine is told of them in its heartbeats until it shows a tombstone.
//!
//! Every machine gets every tombstone, whether or not it holds the run. So after the record is lost, any one disk that was
//! there since the deletion overrules all the old ones that still have the run.

use std::time::Duration;

use tidewarp_checkpoint::{Address, Outcome, RunId, Tombstone};

use super::Coordinator;
use crate::outbox::Outbox;
use crate::{Record, Refusal};

const MOST_IN_A_HEARTBEAT: usize = 256;

impl Coordinator {
    pub(super) fn delete(&mut self, run: RunId) -> Result<(), Refusal> {
        if !self.record.deleted.contains_key(&run) {
            let (is_running, copies) = match self.known(run) {
                Ok(entry) => (entry.outcome == Outcome::Running, entry.demand.copies),
                Err(unknown @ Refusal::UnknownRun(_)) => {
                    // A submission that was refused may have got as far as its first manifest.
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
        }
        Ok(())
    }

    pub(super) fn enter_tombstone(&mut self, tombstone: Tombstone) {
        let run = tombstone.run;
        if !self.record.deleted.contains_key(&run) {
            self.record.delete(tombstone);
            self.unrecorded_deletion = Some(self.record.revision);
            self.end_job(run);
            self.answer(run, Err(Refusal::Deleted(run)));
            self.repairs.forget(run);
            self.telemetry.remove(&run);
        }
    }

    pub(super) fn spread_recorded_deletions(
        &mut self,
        now: Duration,
        recorded: &Record,
        outbox: &mut Outbox,
    ) {
        if self.unrecorded_deletion.take_if(|revision| *revision <= recorded.revision).is_some() {
            self.roster
                .alive()
                .into_iter()
                .for_each(|(machine, _)| self.send_heartbeat(now, machine, outbox));
        }
    }

    /// A coordinator that may have been replaced must delete nothing, so the register has each tombstone first. A lone
    /// machine has no rival, and its register may be on the very disk that is to be freed.
    pub(super) fn to_delete(&self, machine: &Address) -> Vec<Tombstone> {
        if self.unrecorded_deletion.is_some() && self.roster.known().count() > 1 {
            return Vec::new();
        }
        self.roster.missing_tombstones(machine, &self.record.deleted).take(MOST_IN_A_HEARTBEAT).collect()
    }
}
