//! What an agent knows of the runs on its own disk, and how much of that the coordinator has been told.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::{CheckpointId, HistoryId, ManifestSummary, PieceId, RunId, Tombstone};

use crate::task::Seals;
use crate::{Entry, HoldingsUpdate, Inventory, Record, RunHoldings, Standing};

pub struct Holdings {
    runs: BTreeMap<RunId, Run>,
    /// Rises with every change, so that a heartbeat need carry only what the coordinator lacks.
    version: u64,
}

#[derive(Default)]
struct Run {
    told: RunHoldings,
    changed_at: u64,
    /// The pieces that the coordinator believes to be intact here, if it has had an inventory.
    vouched: Option<BTreeSet<PieceId>>,
    /// The histories whose pieces this process has read in full.
    verified: BTreeSet<HistoryId>,
    /// What the last inventory could not read, which need not be logged again.
    unreadable: BTreeSet<String>,
}

impl Holdings {
    pub fn new(manifests: Vec<ManifestSummary>, tombstones: Vec<Tombstone>) -> Self {
        let mut holdings = Self { runs: BTreeMap::new(), version: 1 };
        manifests.into_iter().for_each(|manifest| holdings.add_manifest(manifest));
        tombstones.into_iter().for_each(|tombstone| holdings.add_tombstone(tombstone));
        holdings
    }

    pub fn add_tombstone(&mut self, tombstone: Tombstone) {
        let run = self.change(tombstone.run);
        let told = RunHoldings { tombstone: Some(tombstone), manifests: Vec::new(), ..run.told };
        *run = Run { told, changed_at: run.changed_at, ..Run::default() };
    }

    pub fn tombstone(&self, run: RunId) -> Option<Tombstone> {
        self.runs.get(&run)?.told.tombstone
    }

    pub fn since(&self, version: u64) -> HoldingsUpdate {
        let changed = self.runs.iter().filter(|(_, run)| run.changed_at > version);
        let runs = changed.map(|(&id, run)| (id, run.told.clone())).collect();
        HoldingsUpdate { since: version, version: self.version, runs }
    }

    pub fn add_manifest(&mut self, manifest: ManifestSummary) {
        self.change(manifest.history.run).told.manifests.push(manifest);
    }

    pub fn remove_manifests(&mut self, run: RunId, removed: &[CheckpointId]) {
        self.change(run).told.manifests.retain(|manifest| !removed.contains(&manifest.id));
    }

    pub fn take_inventory(&mut self, run: RunId, inventory: &Inventory) {
        let run = self.change(run);
        run.told.manifests.clone_from(&inventory.manifests);
        run.vouched = Some(inventory.pieces.iter().copied().collect());
    }

    /// An agent cannot tell whether it started on an old disk, which brings back the seals of pieces that have since been
    /// found damaged. So it trusts none that an earlier process left.
    pub fn seals(&self, history: HistoryId) -> Seals {
        let is_verified = self.runs.get(&history.run).is_some_and(|run| run.verified.contains(&history));
        if is_verified { Seals::Trusted } else { Seals::Doubted }
    }

    pub fn note_verified(&mut self, history: HistoryId) {
        self.runs.entry(history.run).or_default().verified.insert(history);
    }

    pub fn log_unreadable(&mut self, run: RunId, errors: BTreeSet<String>) {
        let logged = &mut self.runs.entry(run).or_default().unreadable;
        errors.difference(logged).for_each(|error| tracing::warn!(%error, "unreadable"));
        *logged = errors;
    }

    pub fn add_piece(&mut self, piece: PieceId) {
        let vouched = self.runs.get_mut(&piece.history.run).and_then(|run| run.vouched.as_mut());
        vouched.map(|vouched| vouched.insert(piece));
    }

    /// Each report costs an epoch. A manifest goes on naming the last holders of a piece that is lost, so only damage
    /// that is news is reported, or readers would end one epoch after another.
    pub fn note_damage(&mut self, piece: PieceId) {
        let vouched = self.runs.get_mut(&piece.history.run).and_then(|run| run.vouched.as_mut());
        if vouched.is_none_or(|vouched| vouched.remove(&piece)) {
            self.change(piece.history.run).told.damage_found += 1;
        }
    }

    /// Whether a manifest here is news to the entry. Then either it is about to be published, or etcd has lost writes,
    /// and this agent cannot tell which.
    pub fn is_ahead_of(&self, entry: &Entry) -> bool {
        let is_news = |manifest: &ManifestSummary| {
            let is_accounted_for =
                manifest.id.epoch.lineage == entry.settled.epoch.lineage && manifest.id <= entry.settled;
            manifest.history == entry.history && manifest.gvt > entry.gvt && !is_accounted_for
        };
        entry.standing != Standing::CatchingUp && self.manifests(entry.run()).any(is_news)
    }

    /// The runs here that the record is yet to enter. One that began under this record and has no entry was never
    /// acknowledged, and does not count.
    pub fn unentered(&self, record: &Record) -> impl Iterator<Item = RunId> {
        let is_foreign = |manifest: &ManifestSummary| {
            manifest.id.epoch.lineage != record.lineage() || record.has_forgotten(manifest.id.epoch)
        };
        let entered: BTreeSet<RunId> =
            record.runs.iter().map(Entry::run).chain(record.deleted.keys().copied()).collect();
        self.runs
            .keys()
            .copied()
            .filter(move |run| !entered.contains(run) && self.manifests(*run).any(is_foreign))
    }

    fn manifests(&self, run: RunId) -> impl Iterator<Item = &ManifestSummary> {
        self.runs.get(&run).into_iter().flat_map(|run| &run.told.manifests)
    }

    fn change(&mut self, run: RunId) -> &mut Run {
        self.version += 1;
        let run = self.runs.entry(run).or_default();
        run.changed_at = self.version;
        run
    }
}
