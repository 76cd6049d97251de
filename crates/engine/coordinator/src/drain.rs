//! Says when a draining machine can be switched off.
//!
//! That is when it is in no epoch, every run that it holds has all its copies elsewhere, and it does not coordinate.
//! The verdict is worked out afresh for each heartbeat, so a new coordinator needs to be told nothing.

use std::time::Duration;

use tidewarp_checkpoint::{Address, RunId, Settings};
use tidewarp_messages::{AgentHeartbeat, DrainRefusal, DrainVerdict, DrainWait};

use super::breach::Breach;
use super::{Census, Coordinator};

impl Coordinator {
    /// Takes the drain out of a heartbeat if the cluster cannot spare the machine, so that nothing acts on it.
    pub(super) fn refuse_drain(
        &self,
        now: Duration,
        machine: &Address,
        heartbeat: &mut AgentHeartbeat,
    ) -> Option<DrainVerdict> {
        let draining = heartbeat.draining.as_ref().filter(|it| !it.is_released && self.knows_all(now))?;
        let mut others = self.roster.alive();
        others.retain(|&(other, heartbeat)| other != machine && !heartbeat.is_draining());
        let entries = self.roster.runs_on(machine).filter_map(|(run, _)| self.record.entry(run));
        let copies = entries.map(|it| it.demand.copies).fold(Settings::default().copies, u32::max) as usize;
        let keepers = others.iter().filter(|(_, heartbeat)| heartbeat.can_keep_copies()).count();
        let voters = others.iter().filter(|(other, _)| draining.voters.contains(other)).count();
        let refusal = if keepers < copies {
            DrainRefusal::TooFewMachines { left: keepers, copies }
        } else if !draining.voters.is_empty() && 2 * voters <= draining.voters.len() {
            DrainRefusal::TooFewVoters { left: voters, voters: draining.voters.len() }
        } else {
            return None;
        };
        heartbeat.draining = None;
        Some(DrainVerdict::Refused(refusal))
    }

    pub(super) fn judge_drain(&self, now: Duration, machine: &Address) -> Option<DrainVerdict> {
        let verdict = || self.drain_wait(now, machine).map_or(DrainVerdict::Drained, DrainVerdict::Waiting);
        self.roster.is_draining(machine).then(verdict)
    }

    /// Whether its own machine is draining. It then begins no epoch, and each that it has ends at a cut.
    pub(super) fn is_leaving(&self) -> bool {
        self.roster.is_draining(&self.record.coordinator)
            && self.roster.alive().iter().any(|(_, successor)| !successor.is_draining())
    }

    pub(super) fn knows_all(&self, now: Duration) -> bool {
        self.record.census != Census::NotTaken && self.replication.is_whole && self.roster.has_settled(now)
    }

    fn drain_wait(&self, now: Duration, machine: &Address) -> Option<DrainWait> {
        if !self.knows_all(now) || !self.roster.has_holdings_of(machine) {
            return Some(DrainWait::Census);
        }
        let at_work = self.jobs.values().find(|job| match job.stage.members() {
            Some(members) => members.tree.rank(machine).is_some(),
            None => job.stage.epoch().is_some_and(|epoch| self.roster.is_in(machine, epoch)),
        });
        (at_work.map(|job| DrainWait::Work(job.run())))
            .or_else(|| self.run_that_needs(machine).map(DrainWait::Copies))
            .or((*machine == self.record.coordinator).then_some(DrainWait::Handover))
    }

    /// A run that would be short of copies without the machine.
    fn run_that_needs(&self, machine: &Address) -> Option<RunId> {
        let needy = self.roster.runs_on(machine).find(|&(run, held)| {
            let Some(entry) = self.record.entry(run) else { return false };
            match self.jobs.get(&run) {
                Some(job) => !job.stage.has_opened(),
                None => {
                    held.manifests.iter().any(|it| [entry.saved, entry.manifest].contains(&it.summary.id))
                        && Breach::find(entry, &self.roster).is_some_and(|breach| !breach.is_slight)
                }
            }
        });
        needy.map(|(run, _)| run)
    }
}
