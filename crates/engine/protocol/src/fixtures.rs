//! Manifests, entries and a disk for the tests. Each run lasts from 0 to [`END`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use tidewarp_checkpoint::{
    CheckpointId, CutId, EpochId, HistoryId, Lineage, Manifest, Outcome, PieceId, PieceKind, RunId,
    StatePiece, StopReason, Storage,
};
use tidewarp_model::{ModelSpec, Time};

use crate::{AgentConfig, AgentHeartbeat, Entry, Standing, Turn};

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
        submitted_at_ms: 0,
        saved_under: Vec::new(),
        restated_from: None,
        model_version: Default::default(),
        state_version: None,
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
        cancels: Default::default(),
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
        cancels: manifest.cancels.clone(),
    }
}

pub fn config() -> AgentConfig {
    AgentConfig {
        machine_timeout: crate::MEMBER_SILENCE,
        cluster: None,
        clock_origin: std::time::Duration::ZERO,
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

pub fn heartbeat() -> AgentHeartbeat {
    AgentHeartbeat {
        memory_bytes: 0,
        incarnation: 1,
        cores: 1,
        zone: None,
        highest_epoch: epoch(0),
        epochs: Vec::new(),
        disk_fault: None,
        ailment: None,
        has_foreign_runs: false,
        tombstones_written: Default::default(),
        echo: Default::default(),
    }
}

#[derive(Default)]
pub struct Files {
    files: RefCell<BTreeMap<String, Bytes>>,
    /// Reads of the names that end so fail.
    pub failing: Cell<Option<&'static str>>,
    pub reads: Cell<usize>,
}

impl Storage for Files {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.files.borrow_mut().insert(name.into(), Bytes::copy_from_slice(bytes));
        Ok(())
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.reads.set(self.reads.get() + 1);
        if self.failing.get().is_some_and(|ending| name.ends_with(ending)) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(self.files.borrow().get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn get_start(&self, name: &str, _: usize) -> io::Result<Bytes> {
        self.get(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files.borrow().keys().cloned().collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.files.borrow_mut().remove(name);
        Ok(())
    }
}
