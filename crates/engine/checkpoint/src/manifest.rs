//! The description of a checkpoint: all the state at one cut, and all the output before it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewarp_format::tolerant;
use tidewarp_model::{ModelSpec, TileId, Time};
use tidewarp_rows::{Key, RowDigest};

use crate::{Address, CheckpointId, PieceId, RunId, Settings, Statistics};

/// It is saved with its fields' names. A new field needs `#[serde(default)]`, so that earlier manifests can be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub run: RunId,
    pub id: CheckpointId,
    pub parent: Option<CheckpointId>,
    /// A hash of the program, since only the same program can read the state.
    pub build: u64,
    pub scenario: PieceRef,
    pub spec: ModelSpec,
    #[serde(with = "tolerant")]
    pub settings: Settings,
    /// The machines among which `settings.workers` were shared out.
    pub machines_planned: u32,
    pub outcome: Outcome,
    /// Every row and event before this time is saved. It is `end + 1` once the closing rows are.
    pub gvt: Time,
    /// The times of all cuts so far. Recomputing cuts at the same times, to make the same parts.
    pub cuts: Vec<Time>,
    pub snapshot: Snapshot,
    /// For each table of the spec, its parts in order.
    pub parts: Vec<Vec<Part>>,
    pub events_committed: u64,
    pub event_digest: u64,
    /// The model's totals, in the spec's order. Empty until the run has finished.
    pub totals: Vec<u64>,
    #[serde(with = "tolerant")]
    pub statistics: Statistics,
}

impl Manifest {
    pub fn pieces(&self) -> impl Iterator<Item = &PieceRef> {
        let state = self.snapshot.pieces.iter().map(|state| &state.piece);
        [&self.scenario].into_iter().chain(state).chain(self.parts.iter().flatten().map(|part| &part.piece))
    }

    pub fn pieces_mut(&mut self) -> impl Iterator<Item = &mut PieceRef> {
        let state = self.snapshot.pieces.iter_mut().map(|state| &mut state.piece);
        let parts = self.parts.iter_mut().flatten().map(|part| &mut part.piece);
        [&mut self.scenario].into_iter().chain(state).chain(parts)
    }

    /// The digest of each table's saved rows.
    pub fn digests(&self) -> Vec<RowDigest> {
        let digest =
            |parts: &Vec<Part>| parts.iter().fold(RowDigest::default(), |all, part| all.then(part.digest));
        self.parts.iter().map(digest).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Running,
    Finished,
    Stopped { reason: String },
}

impl Outcome {
    /// As users are told it.
    pub fn state_and_reason(&self) -> (&'static str, Option<&str>) {
        match self {
            Self::Running => ("running", None),
            Self::Finished => ("finished", None),
            Self::Stopped { reason } => ("stopped", Some(reason)),
        }
    }
}

/// A piece, and the machines that had it synced when the manifest was written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PieceRef {
    pub id: PieceId,
    pub holders: Vec<Address>,
}

impl From<PieceId> for PieceRef {
    fn from(id: PieceId) -> Self {
        Self { id, holders: Vec::new() }
    }
}

/// The state of every tile at one time. With no pieces it is the model's start, or the run is over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The manifest's GVT, except while lost pieces are being computed again.
    pub time: Time,
    pub pieces: Vec<StatePiece>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatePiece {
    pub piece: PieceRef,
    /// Where the tiles were running, so that recovery can leave them there.
    pub machine: Address,
    pub tiles_by_worker: Vec<Vec<TileId>>,
}

/// A Parquet file with all of a table's rows in a range of keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub piece: PieceRef,
    pub bytes: u64,
    pub keys: Range<Key>,
    pub digest: RowDigest,
}
