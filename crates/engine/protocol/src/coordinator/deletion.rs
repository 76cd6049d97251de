//! Deletes runs. The record lists them, and each machine is told of them in its heartbeats until it shows a tombstone.
//!
//! Every machine gets every tombstone, whether or not it holds the run. So after the record is lost, any one disk that was
//! there since the deletion overrules all the old ones that still have the run.

use std::time::Duration;

use tidewarp_checkpoint::{Address, Outcome, RunId, Tombstone};

use super::Coordinator;
use super::job::Job;
use crate::outbox::Outbox;
use crate::{Refusal, timing};

const MOST_IN_A_HEARTBEAT: usize = 256;

/// A command that waits for enough disks to show its tombstone.
pub struct Deletion {
    pub request: u64,
    tombstone: Tombstone,
    deadline: Duration,
}

impl Coordinator {
    pub(super) fn delete(
        &mut self,
        now: Duration,
        request: u64,
        run: RunId,
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        if !self.record.deleted.contains_key(&run) {
            let entry = self.known(run)?;
            if entry.outcome == Outcome::Running || matches!(self.jobs.get(&run), Some(Job::Run(_))) {
                return Err(Refusal::Unfinished(run));
            }
            self.enter_tombstone(Tombstone { run, copies: entry.demand.copies });
            self.roster.alive().into_iter().for_each(|(machine, _)| self.send_heartbeat(machine, outbox));
        }
        let tombstone = self.record.deleted[&run];
        self.deletions.push(Deletion { request, tombstone, deadline: now + timing::DELETION });
        Ok(())
    }

    pub(super) fn enter_tombstone(&mut self, tombstone: Tombstone) {
        let run = tombstone.run;
        if !self.record.deleted.contains_key(&run) {
            self.record.delete(tombstone);
            self.end_job(run);
            self.answer(run, Err(Refusal::Deleted(run)));
            self.repairs.forget(run);
            self.telemetry.remove(&run);
        }
    }

    pub(super) fn to_delete(&self, machine: &Address) -> Vec<Tombstone> {
        self.roster.missing_tombstones(machine, &self.record.deleted).take(MOST_IN_A_HEARTBEAT).collect()
    }

    pub(super) fn answer_deletions(&mut self, now: Duration) {
        self.deletions.retain(|&Deletion { request, tombstone: Tombstone { run, copies }, deadline }| {
            let result = match self.roster.tombstones(run).count() {
                disks if disks >= copies as usize => Ok(()),
                _ if now < deadline => return true,
                disks => Err(Refusal::NotYet(format!(
                    "the deletion has begun, but is on only {disks} of {copies} disks{}",
                    self.roster.absent()
                ))),
            };
            self.answers.push((self.record.revision, request, result));
            false
        });
    }
}
