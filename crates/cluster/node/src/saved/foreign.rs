//! What another cluster's folder has of a run, held against the home and against what this cluster has published.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{FileId, Manifest, PieceStore, RunId, Storage};

use super::{Owner, SavedFolder};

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
    manifests: Vec<Manifest>,
    /// The folder's files that the home lacks.
    pub(super) lacking: BTreeSet<FileId>,
    /// Whether the read of a manifest failed.
    is_in_doubt: bool,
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
        if !self.manifests.iter().all(|it| it.agrees_with(published)) || ahead().any(may_diverge) {
            Kinship::Rival
        } else if self.is_in_doubt {
            Kinship::Unknown
        } else if ahead().chain([published]).any(lacks_some_of) {
            Kinship::Needed
        } else {
            Kinship::Redundant
        }
    }
}
