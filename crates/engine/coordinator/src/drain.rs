//! Says when a draining machine can be switched off.
//!
//! That is when it is in no epoch, it does not coordinate, and each run that it holds is proved not to need it. Whatever
//! cannot be accounted for keeps it waiting.
//! The verdict is worked out afresh for each heartbeat, so a new coordinator needs to be told nothing.

use std::time::Duration;

use tidewarp_checkpoint::{Address, RunId, Settings};
use tidewarp_messages::{
    AgentHeartbeat, DrainRefusal, DrainVerdict, DrainWait, Draining, HeldManifest, Vote,
};

use super::repairs::breach_of;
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
        let voters = self.voters_beside(machine, draining, |vote| vote != Vote::Lost);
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

    pub(super) fn judge_drain(&mut self, now: Duration, machine: &Address) -> Option<DrainVerdict> {
        if !self.roster.is_draining(machine) {
            return None;
        }
        let wait = self.drain_wait(now, machine).or_else(|| self.wait_for_register(machine));
        let wait =
            wait.or_else(|| self.wait_for_voters(machine)).or_else(|| self.wait_for_departure(machine));
        Some(wait.map_or(DrainVerdict::Drained, DrainVerdict::Waiting))
    }

    /// A backup of the hosts must not say that a machine has left, if that was only stopped for the backup.
    fn wait_for_departure(&mut self, machine: &Address) -> Option<DrainWait> {
        self.roster.heartbeat(machine)?.draining.as_ref().filter(|it| it.is_for_good)?;
        self.write_off(machine);
        (!self.is_departure_saved(machine)).then_some(DrainWait::Departure)
    }

    /// A repair or a deletion spares a machine only once the register has it, since a successor knows of no other.
    fn wait_for_register(&self, machine: &Address) -> Option<DrainWait> {
        self.roster.heartbeat(machine)?.draining.as_ref().filter(|it| !it.is_released)?;
        let recorded = self.replication.recorded;
        let mut unrecorded = self.record.recent.iter().filter(|it| it.0 > recorded).map(|(_, item)| item);
        // The roster has forgotten who holds a deleted run.
        let change = unrecorded
            .find(|it| it.tombstone().is_some() || self.roster.held_by(machine, it.run()).is_some());
        change
            .map(|it| DrainWait::Copies(it.run()))
            .or((self.record.floor > recorded).then_some(DrainWait::Census))
    }

    fn wait_for_voters(&self, machine: &Address) -> Option<DrainWait> {
        let draining = self.roster.heartbeat(machine)?.draining.as_ref().filter(|it| !it.is_released)?;
        let serving = self.voters_beside(machine, draining, |vote| vote == Vote::Serving);
        (!draining.voters.is_empty() && 2 * serving <= draining.voters.len()).then_some(DrainWait::Voters)
    }

    /// Of those that are up and staying.
    fn voters_beside(&self, machine: &Address, draining: &Draining, counts: fn(Vote) -> bool) -> usize {
        let alive = self.roster.alive();
        let stays = |host| alive.iter().any(|&(other, heartbeat)| other == host && !heartbeat.is_draining());
        draining.voters.iter().filter(|(host, vote)| host != machine && counts(*vote) && stays(host)).count()
    }

    /// Whether its own machine is draining. It then begins no epoch, and each that it has ends at a cut.
    pub(super) fn is_leaving(&self) -> bool {
        self.roster.is_draining(&self.record.coordinator)
            && self.roster.alive().iter().any(|(_, successor)| !successor.is_draining())
    }

    pub(super) fn knows_all(&self, now: Duration) -> bool {
        self.record.census != Census::NotTaken && self.replication.is_whole && self.roster.has_settled(now)
    }

    pub(super) fn drain_wait(&self, now: Duration, machine: &Address) -> Option<DrainWait> {
        if !self.knows_all(now) || !self.roster.has_latest_holdings_of(machine) {
            return Some(DrainWait::Census);
        }
        let at_work = self.stages().find(|(_, stage)| match stage.members() {
            Some(members) => members.tree.rank(machine).is_some(),
            None => stage.epoch().is_some_and(|epoch| self.roster.is_in(machine, epoch)),
        });
        let held = || self.roster.runs_on(machine);
        let mut runs = held().map(|(run, _)| run).chain(self.roster.runs_coming_to(machine));
        (at_work.map(|(run, _)| DrainWait::Work(run)))
            .or_else(|| runs.find(|&run| !self.can_spare(machine, run)).map(DrainWait::Copies))
            .or((*machine == self.record.coordinator).then_some(DrainWait::Handover))
            .or_else(|| {
                self.roster.heartbeat(machine)?.draining.as_ref()?.unadopted.map(DrainWait::Unadopted)
            })
            .or_else(|| held().find(|(_, it)| it.is_unreadable).map(|(run, _)| DrainWait::OtherFormat(run)))
            .or_else(|| self.unlisted_run_on(machine).map(DrainWait::Unlisted))
    }

    /// Either the run has all its copies elsewhere, or an epoch has looked through this disk and copied what it found.
    fn can_spare(&self, machine: &Address, run: RunId) -> bool {
        let roster = &self.roster;
        match self.jobs.get(&run) {
            Some(job) => job.stage.active().is_some_and(|epoch| epoch.can_spare(machine, roster)),
            None => {
                breach_of(run, &self.record, roster).is_none()
                    || self.repairs.has_cleared(machine, run, roster)
            }
        }
    }

    /// A run that began under this record, and that it does not list, was never acknowledged.
    fn unlisted_run_on(&self, machine: &Address) -> Option<RunId> {
        let is_earlier = |it: &HeldManifest| it.summary.id.epoch.lineage != self.record.lineage();
        let found = self.roster.runs_on(machine).filter(|(_, held)| held.manifests.iter().any(is_earlier));
        let mut runs = found.map(|(run, _)| run).chain(self.roster.runs_coming_to(machine));
        runs.find(|&run| !self.record.runs.accounts_for(run))
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_catalog::Standing;
    use tidewarp_checkpoint::{Manifest, Share};
    use tidewarp_fixtures::{FINAL, HISTORY, entry, heartbeat, manifest};

    use super::*;
    use crate::fixtures::{Recorder, holdings, in_office, record_with};

    const LATER: Duration = Duration::from_secs(60);
    const WAITING: Option<DrainVerdict> = Some(DrainVerdict::Waiting(DrainWait::Copies(HISTORY.run)));

    fn held_by(epoch: u32, holders: [&str; 2]) -> Manifest {
        let mut manifest = manifest(epoch, FINAL);
        manifest.pieces_mut().for_each(|piece| piece.holders = holders.map(Into::into).into());
        manifest
    }

    /// The verdicts on "c" before a change, after it, and once the register has it. A repair has just copied its run.
    fn verdicts(change: impl FnOnce(&mut Coordinator, &Manifest)) -> [Option<DrainVerdict>; 3] {
        let (old, new, machine) = (held_by(1, ["a", "c"]), held_by(2, ["a", "b"]), Address::from("c"));
        let mut coordinator = in_office(record_with(&[entry(&old, Standing::Current)]));
        for (host, manifest) in [("a", &new), ("b", &new), ("c", &old)] {
            let Share { copysets, own_copysets, .. } = Share::of(manifest, &host.into());
            let mut update = holdings(std::slice::from_ref(manifest));
            let held = &mut update.runs[0].1.manifests[0];
            (held.copysets, held.own_copysets) = (copysets, own_copysets);
            coordinator.hear_disk(host, &[], update);
        }
        let leaving = AgentHeartbeat { draining: Some(Draining::default()), ..heartbeat() };
        coordinator.roster.hear(Duration::ZERO, &machine, leaving, None);

        let before = coordinator.judge_drain(LATER, &machine);
        change(&mut coordinator, &new);
        let unrecorded = coordinator.judge_drain(LATER, &machine);
        coordinator.take_recorded(&coordinator.record.clone(), &mut Recorder::new("a".into()));
        [before, unrecorded, coordinator.judge_drain(LATER, &machine)]
    }

    #[test]
    fn a_repair_spares_a_machine_only_once_the_register_has_it() {
        let verdicts = verdicts(|it, new| it.record.enter(entry(new, Standing::Current)));
        assert_eq!(verdicts, [WAITING, WAITING, Some(DrainVerdict::Drained)]);
    }

    #[test]
    fn a_deletion_spares_a_machine_only_once_the_register_has_it() {
        let verdicts = verdicts(|it, _| {
            it.delete(HISTORY.run, it.record.runs.decisions(HISTORY.run).ticket(0)).unwrap()
        });
        assert_eq!(verdicts, [WAITING, WAITING, Some(DrainVerdict::Drained)]);
    }
}
