//! The files that a manifest asks one machine to hold.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Address, CheckpointId, Manifest, ManifestSummary, PieceId, PieceKind, PieceRef, RunId, manifest_name,
};

/// Any file of a run. Its text form is the file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileId {
    Piece(PieceId),
    Manifest(RunId, CheckpointId),
}

impl FileId {
    pub fn run(self) -> RunId {
        match self {
            Self::Piece(piece) => piece.history.run,
            Self::Manifest(run, _) => run,
        }
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Piece(piece) => piece.fmt(formatter),
            Self::Manifest(run, id) => manifest_name(*run, *id).fmt(formatter),
        }
    }
}

/// Stands for the machines that hold some pieces together. A run has only a few of these, however many pieces it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopysetId(u64);

impl CopysetId {
    fn of(piece: &PieceRef) -> Self {
        Self(piece.holders.iter().fold(0, |hash, holder| xxh3_64_with_seed(holder.as_bytes(), hash)))
    }
}

/// Machines that hold some pieces together, in the order of their names.
pub type Group = Arc<[Address]>;

impl PieceRef {
    /// The scenario has none, since it goes wherever the manifest does.
    pub fn group(&self) -> Option<Group> {
        (self.id.kind != PieceKind::Scenario)
            .then(|| BTreeSet::from_iter(&self.holders).into_iter().cloned().collect())
    }
}

#[derive(Clone, Debug)]
pub struct Share {
    pub manifest: ManifestSummary,
    /// The manifest itself, and the pieces that name the machine as a holder.
    pub files: Vec<FileId>,
    /// The copysets of those pieces, and how many the whole manifest has.
    pub own_copysets: BTreeSet<CopysetId>,
    pub copysets: usize,
    /// A hash of them all. Release 0.7 could leave two manifests with one id and other holders.
    pub layout: u64,
    /// Of its own pieces.
    pub groups: Vec<Group>,
    /// See [`crate::Owed`].
    pub owed: Vec<CheckpointId>,
    /// Of its parts, which are what a finished run leaves.
    pub bytes: u64,
}

impl Share {
    /// Those of a disk's pieces that none of its shares asks for, but for the scenario of a run that has any.
    pub fn unasked<'a, P: IntoIterator<Item = &'a PieceId>>(
        shares: &[Self],
        pieces: P,
    ) -> impl Iterator<Item = &'a PieceId> + use<'a, P> {
        let asked = BTreeSet::from_iter(shares.iter().flat_map(|it| &it.files).copied());
        let runs = BTreeSet::from_iter(shares.iter().map(|it| it.manifest.history));
        pieces.into_iter().filter(move |it| match it.kind {
            PieceKind::Scenario => !runs.contains(&it.history),
            _ => !asked.contains(&FileId::Piece(**it)),
        })
    }

    pub fn of(manifest: &Manifest, machine: &Address) -> Self {
        let own = || manifest.kept_pieces().filter(|piece| piece.holders.contains(machine));
        let itself = FileId::Manifest(manifest.run(), manifest.id);
        let copysets = BTreeSet::from_iter(manifest.kept_pieces().map(CopysetId::of));
        Self {
            manifest: ManifestSummary {
                has_moved: !manifest.scenario.holders.contains(machine),
                ..manifest.summary()
            },
            files: own().map(|piece| FileId::Piece(piece.id)).chain([itself]).collect(),
            bytes: manifest
                .parts
                .iter()
                .flatten()
                .filter(|it| it.piece.holders.contains(machine))
                .map(|it| it.bytes)
                .sum(),
            own_copysets: own().map(CopysetId::of).collect(),
            copysets: copysets.len(),
            layout: copysets.iter().fold(0, |hash, it| hash ^ it.0),
            groups: BTreeSet::from_iter(own().filter_map(PieceRef::group)).into_iter().collect(),
            owed: manifest.owed.checkpoints.iter().map(|it| it.id).collect(),
        }
    }
}
