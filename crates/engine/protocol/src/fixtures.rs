//! Manifests and entries for the tables of cases. Each run lasts from 0 to [`END`].

use tidewarp_checkpoint::{
    CheckpointId, CutId, EpochId, HistoryId, Lineage, Manifest, Outcome, PieceId, PieceKind, RunId,
    StatePiece, StopReason,
};
use tidewarp_model::{ModelSpec, Time};

use crate::{Entry, Standing, Turn};

pub const END: Time = 100;
pub const FINAL: Time = END + 1;
pub const HISTORY: HistoryId = HistoryId { run: RunId(7), scenario: 1 };
pub const BUILD: u64 = 1;

pub fn cancelled() -> Outcome {
    Outcome::Stopped { reason: StopReason::Cancelled("lunch".into()) }
}

/// Of the record that was lost.
pub fn epoch(number: u32) -> EpochId {
    EpochId { number, lineage: Lineage(1) }
}

/// Besides the scenario it has one piece, which is a part if it is final, and otherwise its state.
pub fn manifest(epoch_number: u32, gvt: Time) -> Manifest {
    let (epoch, is_final) = (epoch(epoch_number), gvt > END);
    let piece = |kind| PieceId::of(HISTORY, kind, b"").into();
    let state = StatePiece {
        piece: piece(PieceKind::State(CutId { epoch: epoch_number, time: gvt })),
        machine: "a".into(),
        tiles_by_worker: Vec::new(),
    };
    let part =
        tidewarp_checkpoint::Part { piece: piece(PieceKind::Part), bytes: 0, digest: Default::default() };
    Manifest {
        id: CheckpointId { epoch, sequence: gvt as u32 },
        submitted_in: self::epoch(1),
        build: BUILD,
        scenario: piece(PieceKind::Scenario),
        spec: ModelSpec::new(1, 0..END, 1),
        settings: Default::default(),
        machines_planned: 2,
        outcome: if is_final { Outcome::Finished } else { Outcome::Running },
        decided_in: epoch,
        gvt,
        is_catching_up: false,
        cancellation: None,
        state: Vec::from_iter((!is_final).then_some(state)),
        parts: vec![Vec::from_iter(is_final.then_some(part))],
        tails: vec![None],
        events_committed: 0,
        event_digest: 0,
        totals: Vec::new(),
        statistics: Default::default(),
    }
}

pub fn entry(manifest: &Manifest, standing: Standing) -> Entry {
    let &Manifest { id, gvt, decided_in, .. } = manifest;
    let (history, outcome) = (manifest.history(), manifest.outcome.clone());
    Entry {
        history,
        outcome,
        decided_in,
        standing,
        manifest: id,
        gvt,
        settled: id,
        demand: manifest.summary().demand,
        turn: Turn::Queued,
    }
}
