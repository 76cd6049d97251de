//! The files that a manifest asks one machine to hold.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Address, CheckpointId, Manifest, ManifestSummary, PieceId, PieceRef, RunId, manifest_name};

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

#[derive(Clone, Debug)]
pub struct Share {
    pub manifest: ManifestSummary,
    /// The manifest itself, and the pieces that name the machine as a holder.
    pub files: Vec<FileId>,
    /// The copysets of those pieces, and how many the whole manifest has.
    pub own_copysets: BTreeSet<CopysetId>,
    pub copysets: usize,
    /// See [`crate::Owed`].
    pub owed: Vec<CheckpointId>,
    /// Of its parts, which are what a finished run leaves.
    pub bytes: u64,
}

impl Share {
    pub fn of(manifest: &Manifest, machine: &Address) -> Self {
        let own = || manifest.kept_pieces().filter(|piece| piece.holders.contains(machine));
        let itself = FileId::Manifest(manifest.run(), manifest.id);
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
            copysets: BTreeSet::from_iter(manifest.kept_pieces().map(CopysetId::of)).len(),
            owed: manifest.owed.checkpoints.iter().map(|it| it.id).collect(),
        }
    }
}
