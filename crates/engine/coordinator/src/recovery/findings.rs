//! What an epoch's machines hold of a run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{
    Address, CheckpointId, EpochId, HistoryId, Manifest, PieceId, Settings, StopReason,
};
use tidewarp_messages::{Inventory, Tree, timing};

use super::base::{self, Base, Goal, Loader};
use crate::Entry;
use crate::context::{EpochEnd, JobContext};
use crate::model_info::{HeldScenario, ModelInfo};
use crate::placement::{Invitation, Needs, Role};
use crate::roster::Roster;
use crate::search::{Look, Search};

pub struct Findings {
    pub epoch: EpochId,
    pub history: HistoryId,
    pub needs: Needs,
    /// `None` if every machine was asked.
    pub invitation: Option<Invitation>,
    /// They can all reach each other. They are in the order of their roles.
    pub machines: Vec<Machine>,
    /// The keepers that hold each piece, or failing that one other machine.
    pub holders: BTreeMap<PieceId, Vec<Address>>,
    pub manifests: Vec<Arc<Manifest>>,
    /// The manifests as the disks have them. Only these may be copied, since an id must stand for one list of holders.
    pub files: Vec<Arc<Manifest>>,
    /// It is fetched only if there is work to do, and the job does not have it yet.
    pub scenario: Option<HeldScenario>,
    /// When more of what is being fetched was last read or received.
    pub headway_at: Duration,
}

pub struct Machine {
    pub address: Address,
    pub incarnation: u64,
    pub cores: u32,
    pub memory_bytes: u64,
    pub inventory: Inventory,
    pub role: Role,
}

impl Findings {
    pub fn new(epoch: EpochId, history: HistoryId, needs: Needs, mut machines: Vec<Machine>) -> Self {
        machines.sort_by_key(|machine| machine.role);
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for machine in &machines {
            for &piece in &machine.inventory.pieces {
                // A sick machine is asked only for pieces that no other has.
                let known = holders.entry(piece).or_default();
                if machine.role != Role::Lends || known.is_empty() {
                    known.push(machine.address.clone());
                }
            }
        }
        Self {
            epoch,
            history,
            needs,
            invitation: None,
            machines,
            holders,
            manifests: Vec::new(),
            files: Vec::new(),
            scenario: None,
            headway_at: Duration::ZERO,
        }
    }

    /// Whether a fetch is past its deadline, and is getting nowhere.
    pub fn is_late(&self, now: Duration, deadline: Duration) -> bool {
        now > deadline.max(self.headway_at + timing::FETCH)
    }

    /// How many of the machines are to run workers.
    pub fn working(&self) -> usize {
        self.machines.partition_point(|machine| machine.role == Role::Works)
    }

    /// The same with those that were not asked.
    pub fn able_to_work(&self) -> usize {
        self.working() + self.invitation.as_ref().map_or(0, |it| it.passed_over)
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

    /// A checkpoint that is owed needs no file of its own. Where it has one, the holders there are older.
    pub fn add_manifest(&mut self, manifest: Arc<Manifest>) {
        self.files.push(manifest.clone());
        for owed in manifest.owed_checkpoints() {
            self.manifests.retain(|it| it.id != owed.id);
            self.manifests.push(owed.into());
        }
        if self.manifests.iter().all(|it| it.id != manifest.id) {
            self.manifests.push(manifest);
        }
    }

    /// The checkpoint's own, or else the newest that owes it.
    pub fn file_with(&self, id: CheckpointId) -> Option<&Arc<Manifest>> {
        let owing = self.files.iter().filter(|it| it.owed.checkpoints.iter().any(|owed| owed.id == id));
        self.files.iter().find(|it| it.id == id).or_else(|| owing.max_by_key(|it| it.id))
    }

    /// The checkpoint whose rows clients are given, if it is in reach.
    pub fn offered(&self, entry: Option<&Entry>) -> Option<&Arc<Manifest>> {
        self.manifests.iter().find(|it| entry.is_some_and(|entry| entry.manifest == it.id))
    }

    /// The checkpoints that clients may have been offered, and that an opening manifest does not replace.
    pub fn owed_by(&self, opening: &Manifest, entry: Option<&Entry>) -> Vec<Arc<Manifest>> {
        let published = entry.map_or(0, |entry| entry.gvt);
        let by_progress = |it: &&Arc<Manifest>| (it.gvt, it.id);
        let earlier = self.manifests.iter().filter(|it| it.gvt <= published).max_by_key(by_progress);
        // Only what this record has cut itself, or what a stop has left, is known not to have been published.
        let is_foreign = |it: &&Arc<Manifest>| {
            let is_left = entry.is_some_and(|entry| entry.was_stopped_before(it.id, it.gvt));
            it.gvt > published && it.cut_under() != Some(self.epoch.lineage) && !is_left
        };
        let further = self.manifests.iter().filter(is_foreign).max_by_key(by_progress);
        let is_whole = opening.pieces().all(|piece| self.holders.contains_key(&piece.id));
        let stands = |it: &&Arc<Manifest>| it.gvt > opening.gvt || (it.gvt < opening.gvt && !is_whole);
        self.offered(entry).or(earlier).into_iter().chain(further).filter(stands).cloned().collect()
    }

    /// Whether some of what the run must keep is on none of its machines.
    pub fn lack_something(&self, opening: &Manifest, entry: Option<&Entry>) -> bool {
        opening
            .kept_pieces()
            .any(|piece| !self.holders.contains_key(&piece.id) && piece.id != opening.scenario.id)
            || (entry.is_some_and(|entry| entry.gvt > opening.gvt) && self.offered(entry).is_none())
    }

    pub fn search(&self) -> Search {
        let look = |it: &Machine| {
            let Inventory { losses, is_exhaustive, .. } = it.inventory;
            (it.address.clone(), Look { incarnation: it.incarnation, losses, is_exhaustive })
        };
        self.machines.iter().map(look).collect()
    }

    pub fn failure(&self, roster: &Roster) -> Option<String> {
        self.machines
            .iter()
            .find_map(|machine| roster.failure_of(&machine.address, machine.incarnation, self.epoch))
    }

    /// What was saved under this record counts first, since a disk from before it may show a higher epoch.
    fn latest(&self) -> Option<&Arc<Manifest>> {
        self.manifests.iter().max_by_key(|it| (it.id.epoch.lineage == self.epoch.lineage, it.id))
    }

    pub fn machines_planned(&self) -> u32 {
        self.latest().map_or(0, |it| it.machines_planned)
    }

    pub fn settings(&self, entry: Option<&Entry>) -> Option<Settings> {
        let decided = entry.and_then(Entry::settings);
        let settings = decided.or_else(|| Some(self.latest()?.settings.clone()))?;
        let (copies, held) =
            entry.map_or((settings.copies, settings.held), |it| (it.demand.copies, it.is_held()));
        Some(Settings { copies, held, ..settings })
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

    /// A new record waits only for the listed hosts, so a new run is taken only if one of those can note it.
    pub fn check_for_a_host(&self, context: &JobContext) -> Result<(), EpochEnd> {
        let roster = context.roster;
        let mut hosts = roster.hosts().iter().filter_map(|host| roster.heartbeat(host));
        if context.record.entry(self.history.run).is_none() && hosts.all(|it| it.catalog.is_failing) {
            return Err(EpochEnd::Shortage(StopReason::NoHost { absent: roster.absent() }));
        }
        Ok(())
    }

    /// The machines that can keep copies.
    pub fn keepers(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| machine.role != Role::Lends)
    }
}

pub fn tree(members: &[&Machine], copies: u32, roster: &Roster) -> Tree {
    let addresses: Arc<[Address]> = members.iter().map(|member| member.address.clone()).collect();
    Tree::new(addresses.clone(), roster.groups.among(&addresses, copies as usize, roster))
}

#[cfg(test)]
mod tests {
    use tidewarp_fixtures::{HISTORY, entry, epoch, manifest};

    use super::*;
    use crate::Standing;

    #[test]
    fn a_recomputation_keeps_the_copies_that_it_asked_for() {
        let (kept, mut resumed) = (manifest(1, 50), manifest(2, 0));
        resumed.settings.copies = 3;
        let entry = Entry { manifest: kept.id, gvt: kept.gvt, ..entry(&resumed, Standing::Recomputing) };
        let needs = Needs { least_members: 3, copies: 3, most_working: usize::MAX, their_pieces: false };
        let findings =
            Findings { manifests: vec![kept.into()], ..Findings::new(epoch(3), HISTORY, needs, Vec::new()) };
        assert_eq!(findings.settings(Some(&entry)).unwrap().copies, 3);
    }
}
