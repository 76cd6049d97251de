//! What another cluster's folder has of a run, held against the home and against what this cluster has published.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use tidewarp_catalog::{Decisions, Entry, Grounds, Item, Witness, files};
use tidewarp_checkpoint::{ClusterId, FileId, HistoryId, Manifest, PieceStore, RunId, Storage};
use tidewarp_legacy::disk::part_named;
use tidewarp_messages::Provenance;

use super::{Home, Owner, SavedFolder};

/// What one machine holds or knows of another cluster.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub owner: Owner,
    /// The names of that cluster's folders. The one that the agent serves is never among them.
    pub folders: Vec<String>,
    /// The cluster that an earlier release made that one of.
    pub parent: Option<ClusterId>,
    /// Those of which it has any file, each with the scenarios that its pieces name.
    pub runs: BTreeMap<RunId, BTreeSet<u64>>,
    pub with_manifests: BTreeSet<RunId>,
    /// Those that are in a format which this build does not read, and so are not among `runs`.
    pub unreadable: BTreeSet<RunId>,
    /// Of those whose ids this cluster has, once they have been compared.
    pub kinships: BTreeMap<RunId, Kinship>,
    /// The commands that its catalogs know of, whether or not this machine has any file of their runs.
    pub decisions: Vec<(HistoryId, Decisions)>,
    /// The runs and the deletions in those catalogs.
    pub witnesses: Vec<Witness>,
    pub grounds: Vec<(RunId, Grounds)>,
    pub deleted: BTreeSet<RunId>,
    /// Those of them that it had deleted when an earlier release gave its disks to this cluster.
    pub retired: BTreeSet<RunId>,
}

impl Portion {
    pub(crate) fn provenance(all: &[Self]) -> Provenance {
        Provenance {
            unadopted: all.iter().flat_map(Self::at_stake).collect(),
            knows_of_others: all.iter().any(|it| !it.runs.is_empty() || !it.deleted.is_empty()),
        }
    }

    /// The runs that would be lost with its folders, for all that this machine knows.
    pub(crate) fn at_stake(&self) -> impl Iterator<Item = RunId> {
        self.runs.keys().chain(&self.unreadable).copied().filter(|run| !self.deleted.contains(run))
    }
}

impl Home {
    /// One for each cluster that any folder knows of, leaving out the home's own runs and deletions.
    pub(crate) fn portions(&self) -> io::Result<Vec<Portion>> {
        let mut portions = BTreeMap::<Owner, Portion>::new();
        for folder in self.folders()? {
            let is_home = folder.suffix == self.suffix;
            for owner in folder.clusters_known().filter(|&owner| !is_home || owner != folder.owner) {
                let portion = portions.entry(owner).or_insert(Portion { owner, ..Portion::default() });
                let deleted = Vec::from_iter(folder.deleted_by(owner)?.iter().map(|tombstone| tombstone.run));
                portion.retired.extend(deleted.iter().filter(|_| is_home));
                portion.deleted.extend(deleted);
            }
            let Some(portion) = portions.get_mut(&folder.owner).filter(|_| !is_home) else { continue };
            portion.folders.push(self.name_of(&folder.suffix));
            portion.parent = portion.parent.or(folder.forebears().last());
            let (contents, catalog) =
                (PieceStore(&*folder.storage).contents()?, files::read(&*folder.storage)?.catalog);
            portion.decisions.extend(catalog.entries().map(|it| (it.history, it.decisions.clone())));
            portion.witnesses.extend(catalog.entries().map(Witness::of));
            portion.grounds.extend(catalog.items().filter_map(|item| match item {
                Item::Deleted(tombstone, grounds) => Some((tombstone.run, grounds.clone())),
                _ => None,
            }));
            portion.unreadable.extend(contents.unreadable.keys());
            portion.with_manifests.extend(contents.manifests.iter().map(|&(run, _)| run));
            let old_parts = folder.names.iter().filter_map(|name| Some(part_named(name)?.0));
            for run in portion.with_manifests.iter().copied().chain(old_parts) {
                portion.runs.entry(run).or_default();
            }
            for history in contents.pieces.iter().map(|piece| piece.history) {
                portion.runs.entry(history.run).or_default().insert(history.scenario);
            }
        }
        Ok(portions.into_values().collect())
    }

    /// What the other folders have of these runs, each given with its scenario.
    pub(crate) fn foreign_copies(&self, runs: &BTreeMap<RunId, u64>) -> io::Result<Vec<ForeignCopy>> {
        let (_turn, mut copies) = (self.adopting.lock().unwrap(), Vec::new());
        for mut folder in self.other_folders()? {
            copies.extend(ForeignCopy::all_in(&mut folder, self, runs)?);
        }
        Ok(copies)
    }
}

/// Of several machines' findings, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kinship {
    /// The run loses nothing if the folder is removed.
    Redundant,
    /// The folder has files that the run needs, and that the home lacks.
    Needed,
    Unknown,
    /// It is another run with the same id.
    Rival,
}

pub(crate) struct ForeignCopy {
    pub from: Owner,
    pub run: RunId,
    pub(super) manifests: Vec<Manifest>,
    /// The folder's files that the home lacks.
    pub(super) lacking: BTreeSet<FileId>,
    /// Whether the read of a manifest failed.
    pub(super) is_in_doubt: bool,
}

impl ForeignCopy {
    pub(super) fn all_in(
        folder: &mut SavedFolder,
        home: &dyn Storage,
        runs: &BTreeMap<RunId, u64>,
    ) -> io::Result<Vec<Self>> {
        folder.learn(runs);
        let (store, at_home) = (PieceStore(&*folder.storage), BTreeSet::from_iter(home.list()?));
        let (contents, mut copies) = (store.contents()?, BTreeMap::new());
        let manifests = contents.manifests.iter().map(|&(run, id)| FileId::Manifest(run, id));
        let files = manifests.chain(contents.pieces.iter().copied().map(FileId::Piece));
        for file in files.filter(|file| runs.contains_key(&file.run())) {
            let copy = copies.entry(file.run()).or_insert_with(|| Self::new(folder.owner, file.run()));
            let name = file.to_string();
            let is_better = || {
                home.last_check(&name) == Some(false)
                    && PieceStore(home).verify(file).is_err()
                    && store.verify(file).is_ok()
            };
            if !at_home.contains(&name) || is_better() {
                copy.lacking.insert(file);
            }
            if let FileId::Manifest(run, id) = file {
                match store.manifest(run, id) {
                    Ok(manifest) => copy.manifests.push(manifest),
                    Err(error) => copy.is_in_doubt |= error.leaves_doubt(),
                }
            }
        }
        Ok(copies.into_values().collect())
    }

    fn new(from: Owner, run: RunId) -> Self {
        Self { from, run, manifests: Vec::new(), lacking: BTreeSet::new(), is_in_doubt: false }
    }

    /// `None` if it takes the published manifest to tell, and the folder does not have that.
    pub(crate) fn kinship_by(&self, entry: &Entry) -> Option<Kinship> {
        let adds_nothing = !self.is_in_doubt
            && self.lacking.iter().all(|file| matches!(file, FileId::Manifest(..)))
            && self.manifests.iter().all(|it| it.gvt <= entry.gvt);
        let published = self.manifests.iter().find(|it| it.id == entry.manifest);
        published.map(|it| self.kinship_with(it)).or(adds_nothing.then_some(Kinship::Redundant))
    }

    pub(crate) fn kinship_with(&self, published: &Manifest) -> Kinship {
        let ahead = || self.manifests.iter().filter(|it| it.gvt > published.gvt);
        // Digests cannot yet show whether rules that were not noted are the same.
        let may_diverge = |it: &Manifest| {
            it.submitted_in != published.submitted_in && it.model_version != published.model_version
        };
        let lacks_some_of = |it: &Manifest| {
            self.lacking.contains(&FileId::Manifest(self.run, it.id))
                || it.pieces().any(|piece| self.lacking.contains(&FileId::Piece(piece.id)))
        };
        // A checkpoint on a machine that is down may list it.
        let lasts = |file: &FileId| matches!(file, FileId::Piece(piece) if piece.kind.cut().is_none());
        if !self.manifests.iter().all(|it| it.agrees_with(published)) || ahead().any(may_diverge) {
            Kinship::Rival
        } else if self.is_in_doubt {
            Kinship::Unknown
        } else if ahead().chain([published]).any(lacks_some_of) || self.lacking.iter().any(lasts) {
            Kinship::Needed
        } else {
            Kinship::Redundant
        }
    }
}
