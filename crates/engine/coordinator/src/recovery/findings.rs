//! What an epoch's machines hold of a run.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewarp_checkpoint::{
    Address, CheckpointId, EpochId, HistoryId, Manifest, Outcome, PieceId, Settings, StopReason,
};
use tidewarp_messages::{Inventory, ToAgent, Tree, copysets};

use super::base::{self, Base, Goal, Loader};
use super::enrolment::Needs;
use crate::context::{EpochEnd, JobContext};
use crate::model_info::{HeldScenario, ModelInfo};
use crate::roster::Roster;
use crate::{Entry, Standing, Turn, census};

/// Each member that a host is referred to will have the manifest, which names all the others.
const MOST_REFERRALS: usize = 8;

pub struct Findings {
    pub epoch: EpochId,
    pub history: HistoryId,
    pub needs: Needs,
    /// They can all reach each other. They are in the order of their roles.
    pub machines: Vec<Machine>,
    /// The members that hold each piece, or failing that one other machine.
    pub holders: BTreeMap<PieceId, Vec<Address>>,
    pub manifests: Vec<Arc<Manifest>>,
    /// It is fetched only if there is work to do, and the job does not have it yet.
    pub scenario: Option<HeldScenario>,
}

pub struct Machine {
    pub address: Address,
    pub incarnation: u64,
    pub cores: u32,
    pub memory_bytes: u64,
    pub inventory: Inventory,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// A member that may be given workers.
    Works,
    /// A member that is too sick for that, but whose zone the copies need.
    Keeps,
    /// No member, since it is sick or its disk takes no writes. It still hands over what it holds.
    Lends,
}

impl Findings {
    pub fn new(epoch: EpochId, history: HistoryId, needs: Needs, mut machines: Vec<Machine>) -> Self {
        machines.sort_by_key(|machine| machine.role);
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for machine in &machines {
            for &piece in &machine.inventory.pieces {
                // Nobody watches a machine that is not a member, so it is asked only for pieces that no member has.
                let known = holders.entry(piece).or_default();
                if machine.role != Role::Lends || known.is_empty() {
                    known.push(machine.address.clone());
                }
            }
        }
        Self { epoch, history, needs, machines, holders, manifests: Vec::new(), scenario: None }
    }

    /// How many of the machines are to run workers.
    pub fn working(&self) -> usize {
        self.machines.partition_point(|machine| machine.role == Role::Works)
    }

    /// A machine to ask for each manifest of the history.
    pub fn manifest_sources(&self) -> BTreeMap<CheckpointId, Address> {
        let mut sources = BTreeMap::new();
        for machine in &self.machines {
            for manifest in
                machine.inventory.manifests.iter().filter(|manifest| manifest.history == self.history)
            {
                sources.entry(manifest.id).or_insert_with(|| machine.address.clone());
            }
        }
        sources
    }

    pub fn failure(&self, roster: &Roster) -> Option<String> {
        self.machines
            .iter()
            .find_map(|machine| roster.failure_of(&machine.address, machine.incarnation, self.epoch))
    }

    /// The manifest that shows what the user asked for last, if any is in reach.
    pub fn latest(&self) -> Option<&Arc<Manifest>> {
        self.manifests.iter().max_by_key(|manifest| (manifest.decided_in, manifest.id))
    }

    /// The stop that a cancel which is in force calls for.
    pub fn cancellation(&self) -> StopReason {
        census::cancellation(Vec::from_iter(self.manifests.iter().map(|it| it.summary())).iter())
    }

    /// What was planned under this record counts first, since a disk from before it may show a higher epoch.
    pub fn machines_planned(&self) -> u32 {
        let own = self.manifests.iter().filter(|it| it.id.epoch.lineage == self.epoch.lineage);
        own.max_by_key(|it| it.id).or(self.latest()).map_or(0, |it| it.machines_planned)
    }

    /// If the manifest that this record published last is out of reach, the record still knows how many copies it asked for.
    pub fn settings(&self, entry: Option<&Entry>) -> Option<Settings> {
        let latest = self.latest()?;
        let is_later = |id: CheckpointId| id.epoch.lineage == self.epoch.lineage && id > latest.id;
        // While a run recomputes, its entry goes on offering an earlier manifest.
        let later = entry.filter(|it| is_later(it.manifest) || is_later(it.settled));
        let copies = later.map_or(latest.settings.copies, |entry| entry.demand.copies);
        Some(Settings { copies, ..latest.settings.clone() })
    }

    pub fn choose_base(
        &self,
        goal: Goal,
        entry: Option<&Entry>,
        model: Option<&ModelInfo>,
        roster: &Roster,
    ) -> Result<Base, EpochEnd> {
        let is_held = |piece: &PieceId| self.holders.contains_key(piece);
        let choices = match goal {
            Goal::Repair => &base::open_to_repair(entry, &self.manifests, is_held, self.epoch.lineage),
            _ => &self.manifests,
        };
        base::choose(goal, entry, choices, is_held, Loader { build: roster.build, model })
            .map_err(|why| why.ending(roster.absent()))
    }

    /// The entry of a run that was found on the disks, has all the pieces of its last checkpoint in reach, and has too few
    /// machines for an epoch to say so. Those pieces had all their copies before the manifest was written, but the manifest
    /// may not have had. So the last GVT is named only if two disks have tidied all others away, which shows it was published.
    pub fn prove_finish(&self, entry: &Entry, base: &Base) -> Option<Entry> {
        let last = base.manifest.as_ref().filter(|_| base.outcome == Outcome::Finished)?;
        let has_tidied = |it: &&Machine| matches!(&it.inventory.manifests[..], [only] if only.id == last.id);
        let was_published = self.machines.iter().filter(has_tidied).count() >= 2;
        let standing = if was_published { Standing::Current } else { Standing::CatchingUp };
        let (outcome, manifest, gvt, turn) = (Outcome::Finished, last.id, last.gvt, Turn::Queued);
        let proved = Entry { outcome, standing, manifest, gvt, turn, ..entry.clone() };
        let has_epoch = self.members().count() >= last.settings.copies as usize;
        (entry.standing == Standing::CatchingUp && !has_epoch && proved != *entry).then_some(proved)
    }

    /// A new record waits only for the listed hosts, and for those whom they name. So if no host is among the members, the
    /// hosts are referred to them, and a run that is new must wait until one has been.
    pub fn refer_hosts(&self, context: &mut JobContext) -> Result<(), EpochEnd> {
        let hosts = || self.machines.iter().filter(|it| context.roster.hosts().contains(&it.address));
        let members: Vec<_> = self.members().map(|member| member.address.clone()).collect();
        let knows = |host: &Machine| {
            host.role != Role::Lends || host.inventory.referrals.iter().any(|it| members.contains(it))
        };
        if hosts().any(knows) {
            return Ok(());
        }
        for host in hosts() {
            let holders = members.iter().take(MOST_REFERRALS).cloned().collect();
            context.outbox.tell(&host.address, self.epoch, ToAgent::Refer(holders));
        }
        let is_new = context.record.entry(self.history.run).is_none();
        if is_new {
            Err(EpochEnd::Shortage(StopReason::NoHost { absent: context.roster.absent() }))
        } else {
            Ok(())
        }
    }

    pub fn tree(&self, copies: u32, roster: &Roster) -> Tree {
        let zones: Vec<_> = self.members().map(|member| roster.zone_of(&member.address)).collect();
        let addresses = self.members().map(|member| member.address.clone());
        Tree::new(addresses.collect(), copysets::choose(&zones, copies as usize))
    }

    pub fn members(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| machine.role != Role::Lends)
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_fixtures::{HISTORY, epoch, manifest};

    use super::*;
    use crate::fixtures::entry;

    #[test]
    fn a_recomputation_keeps_the_copies_that_it_asked_for() {
        let (kept, mut resumed) = (manifest(1, 50), manifest(2, 0));
        resumed.settings.copies = 3;
        let entry = Entry { manifest: kept.id, gvt: kept.gvt, ..entry(&resumed, Standing::Recomputing) };
        let needs = Needs { least_members: 3, copies: 3, their_pieces: false };
        let findings =
            Findings { manifests: vec![kept.into()], ..Findings::new(epoch(3), HISTORY, needs, Vec::new()) };
        assert_eq!(findings.settings(Some(&entry)).unwrap().copies, 3);
    }
}
