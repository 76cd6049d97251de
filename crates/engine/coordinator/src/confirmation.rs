//! Holds back the answer to a command that needs no epoch, until enough living machines show it on their disks.
//!
//! The record alone is not enough, since it may be lost, and the disks that it was written from may be gone by now. Nor is
//! any heartbeat, since the network may have held it back. It counts only if it echoes one that was sent after the command.

use std::time::Duration;

use tidewarp_checkpoint::{Outcome, RunId};
use tidewarp_messages::{AgentHeartbeat, Refusal, RunHoldings, timing};

use super::Coordinator;

pub struct Confirmation {
    pub request: u64,
    pub run: RunId,
    pub is_deletion: bool,
    pub deadline: Duration,
}

impl Coordinator {
    pub(super) fn answer_confirmations(&mut self, now: Duration) {
        for confirmation in std::mem::take(&mut self.confirmations) {
            // A coordinator that was paused past the deadline must not count what waited for it meanwhile.
            let since = confirmation.deadline.max(now) - timing::CONFIRMATION;
            match self.check_disks(confirmation.run, since) {
                _ if !confirmation.is_deletion && self.tombstone(confirmation.run).is_some() => {
                    let refusal = Refusal::Deleted(confirmation.run);
                    self.answers.push((self.record.revision, confirmation.request, Err(refusal)))
                }
                Err(_) if now < confirmation.deadline => self.confirmations.push(confirmation),
                result => self.answers.push((self.record.revision, confirmation.request, result)),
            }
        }
    }

    fn check_disks(&self, run: RunId, since: Duration) -> Result<(), Refusal> {
        let is_fresh = |heartbeat: &&AgentHeartbeat| {
            heartbeat.echo.incarnation == self.record.incarnation && heartbeat.echo.time >= since
        };
        let count = |shows: &dyn Fn(&AgentHeartbeat, Option<&RunHoldings>) -> bool| {
            let fresh = self.roster.holdings(run).filter(|(heartbeat, _)| is_fresh(heartbeat));
            fresh.filter(|&(heartbeat, held)| shows(heartbeat, held)).count()
        };
        let (what, disks, copies) = if let Some(tombstone) = self.tombstone(run) {
            let with_it = self.tombstones.contains(run).then(|| self.tombstones.digest());
            let disks = count(&|heartbeat, _| Some(heartbeat.tombstones_written) == with_it);
            // A new record may hear only the hosts.
            let knows = |it: &AgentHeartbeat| Some(it.tombstones_written) == with_it;
            let hosts = self.roster.hosts().iter().filter_map(|host| self.roster.heartbeat(host));
            if !hosts.filter(is_fresh).any(knows) {
                let absent = self.roster.absent();
                return Err(Refusal::NotYet(format!(
                    "the deletion has begun, but no listed host has it{absent}"
                )));
            }
            ("the deletion has begun, but", disks, tombstone.copies)
        } else {
            let entry = self.known(run)?;
            let disks = count(&|_, held| {
                let own = held
                    .into_iter()
                    .flat_map(|held| &held.manifests)
                    .map(|it| &it.summary)
                    .filter(|it| it.history == entry.history);
                // What an earlier record wrote, another may have overruled since. A repair writes it afresh.
                own.filter(|it| it.id.epoch.lineage == self.record.lineage())
                    .any(|it| entry.outcome == Outcome::Running || it.outcome == entry.outcome)
            });
            if let Outcome::Stopped { reason } = &entry.outcome
                && disks < entry.demand.copies as usize
            {
                return Err(Refusal::Stopped(reason.clone()));
            }
            ("the run", disks, entry.demand.copies)
        };
        if disks < copies as usize {
            return Err(Refusal::NotYet(format!(
                "{what} is on only {disks} of {copies} disks{}",
                self.roster.absent()
            )));
        }
        Ok(())
    }
}
