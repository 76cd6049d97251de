//! The description of a checkpoint: all the state at one cut, and all the output before it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewarp_format::tolerant;
use tidewarp_model::{ModelSpec, TileId, Time};
use tidewarp_rows::{Key, RowDigest};

use crate::{Address, CheckpointId, EpochId, HistoryId, Outcome, PieceId, RunId, Settings, Statistics};

/// It is saved with its fields' names. A new field needs `#[serde(default)]`, so that earlier manifests can be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: CheckpointId,
    pub submitted_in: EpochId,
    /// A hash of the program, since only the same program can read the state.
    pub build: u64,
    pub scenario: PieceRef,
    pub spec: ModelSpec,
    #[serde(with = "tolerant")]
    pub settings: Settings,
    /// The machines among which `settings.workers` were shared out.
    pub machines_planned: u32,
    pub outcome: Outcome,
    /// When the run was last started or stopped. Of two manifests that disagree on that, the later decision holds.
    pub decided_in: EpochId,
    /// Every row and event before this time is saved. It is `end + 1` once the closing rows are.
    pub gvt: Time,
    /// Whether a record that is gone may have published a later GVT, so that this one must not be given out as the run's.
    pub is_catching_up: bool,
    /// Every tile's state at the GVT. It is empty at the model's start, and once the run has reached its end.
    pub state: Vec<StatePiece>,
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
    pub fn history(&self) -> HistoryId {
        self.scenario.id.history
    }

    pub fn run(&self) -> RunId {
        self.history().run
    }

    /// Whether it holds all the run's output, closing rows included.
    pub fn is_final(&self) -> bool {
        self.gvt > self.spec.end
    }

    pub fn published_gvt(&self) -> Option<Time> {
        (!self.is_catching_up).then_some(self.gvt)
    }

    pub fn summary(&self) -> ManifestSummary {
        ManifestSummary {
            history: self.history(),
            id: self.id,
            submitted_in: self.submitted_in,
            gvt: self.gvt,
            outcome: self.outcome.clone(),
            decided_in: self.decided_in,
            copies: self.settings.copies,
        }
    }

    /// Whether the two could be checkpoints of one run, as far as their digests show.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let sums = |manifest: &Self| (manifest.events_committed, manifest.event_digest, manifest.digests());
        let mut parts = self.parts.iter().zip(&other.parts).flat_map(|(own, others)| own.iter().zip(others));
        parts.all(|(own, other)| own.digest == other.digest)
            && (self.gvt != other.gvt || sums(self) == sums(other))
    }

    pub fn pieces(&self) -> impl Iterator<Item = &PieceRef> {
        let state = self.state.iter().map(|state| &state.piece);
        [&self.scenario].into_iter().chain(state).chain(self.parts.iter().flatten().map(|part| &part.piece))
    }

    pub fn pieces_mut(&mut self) -> impl Iterator<Item = &mut PieceRef> {
        let state = self.state.iter_mut().map(|state| &mut state.piece);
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

/// As much of a manifest as a new record needs to enter its run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManifestSummary {
    pub history: HistoryId,
    pub id: CheckpointId,
    pub submitted_in: EpochId,
    pub gvt: Time,
    pub outcome: Outcome,
    pub decided_in: EpochId,
    pub copies: u32,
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
