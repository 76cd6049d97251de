//! The description of a checkpoint: all the state at one cut, and all the output before it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewarp_format::tolerant;
use tidewarp_model::{ModelSpec, ModelVersion, TileId, Time};
use tidewarp_rows::RowDigest;

use crate::{
    Address, CheckpointId, EpochId, HistoryId, Lineage, Outcome, Owed, PieceId, RunId, Settings, Statistics,
    StopReason,
};

/// It is saved with its fields' names. A new field needs `#[serde(default)]`, so that earlier manifests can be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: CheckpointId,
    pub submitted_in: EpochId,
    /// The catalog's clock at that time, or 0 if there was no catalog yet to keep what users decide.
    #[serde(default, rename = "submitted")]
    pub submitted_at: u64,
    /// Whether it was submitted to a release that has [`Settings::held`].
    #[serde(default)]
    pub could_be_held: bool,
    /// See [`Manifest::cut_under`]. It is kept for the opening manifests that restate a checkpoint.
    #[serde(default)]
    pub restated_from: Option<Lineage>,
    /// The rules that the run follows, whatever its scenario says.
    #[serde(default = "ModelVersion::unnoted")]
    pub model_version: ModelVersion,
    /// Any build whose model has the same can load the state.
    #[serde(default)]
    pub state_version: Option<u64>,
    /// A hash of the program, which alone can load state that has no version.
    pub build: u64,
    pub scenario: PieceRef,
    pub spec: ModelSpec,
    #[serde(with = "tolerant")]
    pub settings: Settings,
    /// The machines among which `settings.workers` were shared out, or the allotment that the queue gave the run.
    pub machines_planned: u32,
    pub outcome: Outcome,
    /// Every row and event before this time is saved. It is `end + 1` once the closing rows are.
    pub gvt: Time,
    /// Whether a record that is gone may have published a later GVT, so that this one must not be given out as the run's.
    pub is_catching_up: bool,
    /// Every tile's state at the GVT. It is empty at the model's start, and once the run has reached its end.
    pub state: Vec<StatePiece>,
    /// For each table of the spec, its parts in order. They are the same in every history of the run.
    pub parts: Vec<Vec<Part>>,
    /// For each table, the saved rows that do not yet fill a part. At the run's end they become its last part.
    pub tails: Vec<Option<Part>>,
    pub events_committed: u64,
    pub event_digest: u64,
    /// The model's totals, in the spec's order. Empty until the run has finished.
    pub totals: Vec<u64>,
    #[serde(with = "tolerant")]
    pub statistics: Statistics,
    #[serde(default)]
    pub owed: Owed,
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

    /// The record under which its checkpoint was made, unless that is the model's start or an earlier build has restated it.
    pub fn cut_under(&self) -> Option<Lineage> {
        if self.id.sequence > 0 { Some(self.id.epoch.lineage) } else { self.restated_from }
    }

    pub fn published_gvt(&self) -> Option<Time> {
        (!self.is_catching_up).then_some(self.gvt)
    }

    /// What is to become of the run if no catalog knows of it, for as long as it is not proved to have finished.
    fn decision(&self) -> Outcome {
        match &self.outcome {
            stopped @ Outcome::Stopped { .. } => stopped.clone(),
            // Only the manifests showed a cancel then, and this one may not be the latest.
            _ if self.submitted_at == 0 => Outcome::Stopped { reason: StopReason::Upgraded },
            _ => Outcome::Running,
        }
    }

    pub fn summary(&self) -> ManifestSummary {
        ManifestSummary {
            has_moved: false,
            is_held: self.settings.held,
            is_of_an_earlier_study: self.is_of_an_earlier_study(),
            patience: self.settings.patience,
            history: self.history(),
            id: self.id,
            submitted: if self.submitted_at > 0 {
                self.submitted_at
            } else {
                self.submitted_in.number.into()
            },
            gvt: self.gvt,
            outcome: self.outcome.clone(),
            decision: self.decision(),

            demand: Demand::of(&self.spec, &self.settings),
        }
    }

    pub fn pieces(&self) -> impl Iterator<Item = &PieceRef> {
        let state = self.state.iter().map(|state| &state.piece);
        let rows = self.parts.iter().flatten().chain(self.tails.iter().flatten());
        [&self.scenario].into_iter().chain(state).chain(rows.map(|part| &part.piece))
    }

    pub fn pieces_mut(&mut self) -> impl Iterator<Item = &mut PieceRef> {
        let state = self.state.iter_mut().map(|state| &mut state.piece);
        let rows = self.parts.iter_mut().flatten().chain(self.tails.iter_mut().flatten());
        [&mut self.scenario].into_iter().chain(state).chain(rows.map(|part| &mut part.piece))
    }

    /// All of a table's saved rows, in order.
    pub fn parts_and_tail(&self, table: usize) -> impl Iterator<Item = &Part> {
        self.parts[table].iter().chain(&self.tails[table])
    }

    /// The part or tail that holds a row, after the position of its own first row.
    pub fn locate_row(&self, table: usize, row: u64) -> Option<(u64, &Part)> {
        positioned(self.parts_and_tail(table)).find(|(first, part)| row < first + part.digest.rows)
    }

    /// The digest of each table's saved rows.
    pub fn digests(&self) -> Vec<RowDigest> {
        let digest =
            |table| self.parts_and_tail(table).fold(RowDigest::default(), |all, part| all.then(part.digest));
        (0..self.parts.len()).map(digest).collect()
    }

    /// Whether the two could be checkpoints of one run, as far as their digests show.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let sums = |manifest: &Self| (manifest.events_committed, manifest.event_digest, manifest.digests());
        let mut parts = self.parts.iter().zip(&other.parts).flat_map(|(own, others)| own.iter().zip(others));
        parts.all(|(own, other)| own.digest == other.digest)
            && (self.gvt != other.gvt || sums(self) == sums(other))
    }

    /// What a client that knew this knows once it is offered another, or `None` if the two contradict each other.
    ///
    /// A cluster that has lost its record may offer less than it did. The client then keeps the results that it knows of,
    /// and takes only the news: how the run stands, and who holds the parts now.
    pub fn updated_by(&self, offered: Self) -> Option<Self> {
        let (earlier, later) = if offered.gvt < self.gvt { (&offered, self) } else { (self, &offered) };
        let has_all_parts = earlier.parts.iter().zip(&later.parts).all(|(few, many)| few.len() <= many.len());
        if !self.spec.has_output_of(&offered.spec) || !self.agrees_with(&offered) || !has_all_parts {
            return None;
        }
        if offered.gvt >= self.gvt {
            return Some(offered);
        }
        let Self { id, outcome, is_catching_up, parts, .. } = offered;
        let mut known = Self { id, outcome, is_catching_up, ..self.clone() };
        for (known, offered) in known.parts.iter_mut().zip(parts) {
            known.splice(..offered.len(), offered);
        }
        (known.outcome != Outcome::Finished).then_some(known)
    }
}

/// Each part, after the position of its first row.
pub fn positioned<'a>(parts: impl IntoIterator<Item = &'a Part>) -> impl Iterator<Item = (u64, &'a Part)> {
    parts.into_iter().scan(0, |rows, part| Some((std::mem::replace(rows, *rows + part.digest.rows), part)))
}

/// As much of a manifest as the coordinator needs to know of every run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManifestSummary {
    pub history: HistoryId,
    pub id: CheckpointId,
    /// Runs from before the catalog have only the numbers of their epochs, and so come first.
    pub submitted: u64,
    pub gvt: Time,
    pub outcome: Outcome,
    /// It is never [`Outcome::Finished`], which one manifest cannot prove.
    pub decision: Outcome,

    pub demand: Demand,
    /// Whether the disk that has it served under another address then, and so perhaps in another cluster.
    pub has_moved: bool,
    /// See [`Settings::held`].
    pub is_held: bool,
    /// See [`Manifest::is_of_an_earlier_study`].
    pub is_of_an_earlier_study: bool,
    /// See [`Settings::patience`].
    pub patience: Duration,
}

/// What a run asks of the cluster, as far as the queue must know it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    pub lps: u32,
    /// `None` if the run takes an allotment of the machines.
    pub runs_at_once: Option<u32>,
    pub copies: u32,
}

impl Demand {
    pub fn of(spec: &ModelSpec, settings: &Settings) -> Self {
        Self { lps: spec.lps, runs_at_once: settings.most_runs_at_once(), copies: settings.copies }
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatePiece {
    pub piece: PieceRef,
    /// Where the tiles were running, so that recovery can leave them there.
    pub machine: Address,
    pub tiles_by_worker: Vec<Vec<TileId>>,
}

/// Consecutive rows of a table: a Parquet file, or the packed blocks of a tail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub piece: PieceRef,
    pub bytes: u64,
    pub digest: RowDigest,
}
