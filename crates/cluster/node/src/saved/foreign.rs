//! What another cluster's folder has of a run, held against the home and against what this cluster has published.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidewarp_catalog::{Decisions, Entry, Grounds, Item, Stamp, Witness};
use tidewarp_checkpoint::{
    CheckpointId, ClusterId, FileId, HistoryId, Manifest, Outcome, PieceStore, RunId, StopReason, Storage,
};
use tidewarp_legacy::disk::part_named;
use tidewarp_messages::Provenance;

use super::{Home, Owner, SavedFolder};

/// One survey of the other folders spends no longer on reading the home's files. The next goes on from there.
pub(super) const LONGEST_READING: Duration = Duration::from_secs(2);

/// What one machine holds or knows of another cluster.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub owner: Owner,
    /// The names of that cluster's folders. The one that the agent serves is never among them.
    pub folders: Vec<String>,
    /// The files of their catalogs that have been passed over, since their reads fail.
    pub failing: Vec<String>,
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
            self.outrank(&folder)?;
            portion
                .failing
                .extend(folder.unread.iter().map(|it| format!("{}/{it}", self.name_of(&folder.suffix))));
            portion.folders.push(self.name_of(&folder.suffix));
            portion.parent = portion.parent.or(folder.forebears().last());
            let (contents, catalog) = (PieceStore(&*folder.storage).contents()?, folder.catalog()?);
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
        let deadline = Instant::now() + LONGEST_READING;
        for mut folder in self.other_folders()? {
            copies.extend(ForeignCopy::all_in(&mut folder, self, runs, deadline)?);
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
    /// The manifests whose reads failed.
    pub(super) in_doubt: Vec<CheckpointId>,
    /// Whether the home has files of the same names that are yet to be found intact.
    has_unread_files: bool,
    /// When the folder's catalog says that it was submitted.
    submitted: Option<Stamp>,
}

impl ForeignCopy {
    pub(super) fn all_in(
        folder: &mut SavedFolder,
        home: &Home,
        runs: &BTreeMap<RunId, u64>,
        deadline: Instant,
    ) -> io::Result<Vec<Self>> {
        folder.learn(runs);
        let (store, at_home) = (PieceStore(&*folder.storage), BTreeSet::from_iter(home.list()?));
        let (contents, twins, mut copies) = (store.contents()?, home.twins_in(folder)?, BTreeMap::new());
        let catalog = folder.catalog()?;
        let manifests = contents.manifests.iter().map(|&(run, id)| FileId::Manifest(run, id));
        let files = manifests.chain(contents.pieces.iter().copied().map(FileId::Piece));
        for file in files.filter(|file| runs.contains_key(&file.run())) {
            let copy = copies.entry(file.run()).or_insert_with(|| {
                Self::new(folder.owner, file.run(), catalog.entry(file.run()).map(|it| it.submitted))
            });
            let name = file.to_string();
            // A name shows nothing of a file that nobody has read since the agent started.
            let is_as_good = || twins.contains(&name) || home.last_check(&name) == Some(true);
            if !at_home.contains(&name) {
                copy.lacking.insert(file);
            } else if is_as_good() {
            } else if Instant::now() >= deadline && home.last_check(&name).is_none() {
                copy.has_unread_files = true;
            } else if PieceStore(home).verify(file).is_err() && store.verify(file).is_ok() {
                copy.lacking.insert(file);
            }
            if let FileId::Manifest(run, id) = file {
                match store.manifest(run, id) {
                    Ok(manifest) => copy.manifests.push(manifest),
                    Err(error) => {
                        copy.in_doubt.extend(error.leaves_doubt().then_some(id));
                        copy.lacking.remove(&file);
                    }
                }
            }
        }
        Ok(copies.into_values().collect())
    }

    fn new(from: Owner, run: RunId, submitted: Option<Stamp>) -> Self {
        Self {
            from,
            run,
            manifests: Vec::new(),
            lacking: BTreeSet::new(),
            in_doubt: Vec::new(),
            has_unread_files: false,
            submitted,
        }
    }

    /// `None` if it takes the published manifest to tell, and the folder does not have that.
    pub(crate) fn kinship_by(&self, entry: &Entry) -> Option<Kinship> {
        let is_known = self.in_doubt.is_empty() && !self.has_unread_files;
        let adds_nothing =
            is_known && self.lacking.is_empty() && self.manifests.iter().all(|it| it.gvt <= entry.gvt);
        if let Some(published) = self.manifests.iter().find(|it| it.id == entry.manifest) {
            Some(self.kinship_with(published))
        } else if let Outcome::Stopped { reason: StopReason::MissingManifest { .. } } = entry.outcome {
            // Any manifest of the run may be the last one left, whatever an agent still has in its memory.
            Some(self.kinship_without_manifest(entry))
        } else {
            adds_nothing.then_some(Kinship::Redundant)
        }
    }

    /// For when the published manifest is out of reach. If that is for good, the run needs all that a folder has of its submission.
    pub(crate) fn kinship_without_manifest(&self, entry: &Entry) -> Kinship {
        let is_lost = matches!(&entry.outcome, Outcome::Stopped { reason } if reason.is_loss());
        match () {
            () if !is_lost || !self.in_doubt.is_empty() => Kinship::Unknown,
            () if self.lacking.is_empty() && !self.has_unread_files => Kinship::Redundant,
            () if !self.lacking.is_empty() && self.submitted == Some(entry.submitted) => Kinship::Needed,
            () => Kinship::Unknown,
        }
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
        } else if !published.is_final() && self.in_doubt.iter().any(|&it| it != published.id) {
            // It may be further on.
            Kinship::Unknown
        } else if ahead().chain([published]).any(lacks_some_of) || self.lacking.iter().any(lasts) {
            Kinship::Needed
        } else if self.has_unread_files {
            Kinship::Unknown
        } else {
            Kinship::Redundant
        }
    }
}
