//! Manifests, entries and a disk for the tests. Each run lasts from 0 to [`END`].

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use tidewarp_checkpoint::{
    CheckpointId, CutId, EpochId, HistoryId, Lineage, Manifest, Outcome, PieceId, PieceKind, RunId,
    StatePiece, StopReason, Storage,
};
use tidewarp_model::{ModelSpec, Time};

use crate::{AgentConfig, Entry, Standing, Turn};

pub const END: Time = 100;
pub const FINAL: Time = END + 1;
pub const HISTORY: HistoryId = HistoryId { run: RunId(7), scenario: 1 };
pub const BUILD: u64 = 1;
pub const HOSTS: [&str; 3] = ["a", "b", "c"];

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

pub fn config() -> AgentConfig {
    AgentConfig {
        machine_timeout: crate::MEMBER_SILENCE,
        is_voter: false,
        memory_bytes: 0,
        budget_bytes: 0,
        address: "a".into(),
        hosts: HOSTS.map(Into::into).into(),
        incarnation: 1,
        build: BUILD,
        cores: 1,
        zone: None,
    }
}

#[derive(Default)]
pub struct Files(RefCell<BTreeMap<String, Bytes>>);

impl Storage for Files {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.borrow_mut().insert(name.into(), Bytes::copy_from_slice(bytes));
        Ok(())
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        Ok(self.0.borrow().get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn get_start(&self, name: &str, _: usize) -> io::Result<Bytes> {
        self.get(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().keys().cloned().collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.0.borrow_mut().remove(name);
        Ok(())
    }
}
