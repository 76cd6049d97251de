//! The one record that a cluster keeps in etcd: who coordinates, the epoch, and what each run has published.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, CheckpointId, Outcome, RunId};
use tidewarp_model::Time;

/// Older runs drop out of the record. Their files stay on the disks, for `salvage`.
pub(crate) const REMEMBERED_RUNS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub term: u64,
    pub coordinator: Address,
    /// Tells the coordinator's process from an earlier one at the same address.
    pub incarnation: u64,
    /// Rises with every swap. A coordinator whose beat stands still is replaced.
    pub beat: u64,
    pub epoch: u64,
    /// Runs whose newest manifest is no newer than this have been forgotten on purpose.
    pub forgotten: CheckpointId,
    /// Why a run that has no entry may exist all the same, as it may when etcd has been formed afresh.
    pub doubt: Option<Doubt>,
    /// Whether a coordinator has made way for a better connected one, since anything was last entered.
    pub has_made_way: bool,
    /// Oldest first.
    pub runs: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub run: RunId,
    pub outcome: Outcome,
    /// The published GVT.
    pub gvt: Time,
    /// The published manifest.
    pub manifest: CheckpointId,
    /// Manifests up to this id are published or superseded. A stop raises it without writing one.
    pub settled: CheckpointId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Doubt {
    #[error("the cluster's record has yet to catch up with its disks")]
    NotCaughtUp,
    #[error(
        "etcd was formed afresh, and a later checkpoint of run {run} may be on {}: \
         bring them back, or resume with enough machines to go on without them",
        absent.join(", ")
    )]
    LaterCheckpoint { run: RunId, absent: Vec<Address> },
}

/// Why an agent cannot tell a client what a run has published.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum NoAnswer {
    /// Ask again, here or elsewhere.
    #[error("{0}")]
    Unsure(String),
    #[error("the cluster knows of no such run")]
    UnknownRun,
}

impl Record {
    /// What an empty register stands for.
    pub(crate) fn fresh() -> Self {
        Self { doubt: Some(Doubt::NotCaughtUp), ..Self::default() }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn encode(&self) -> Bytes {
        crate::encode(self).into()
    }

    pub fn entry(&self, run: RunId) -> Option<&Entry> {
        self.runs.iter().find(|entry| entry.run == run)
    }

    /// Whether a manifest on some disk is news to this record. Then either it is about to be published, or
    /// etcd has lost writes, and its holder cannot tell which: it must not answer clients from this record.
    pub fn is_behind(&self, run: RunId, manifest: CheckpointId) -> bool {
        manifest > self.entry(run).map_or(self.forgotten, |entry| entry.settled)
    }

    pub(crate) fn running(&self) -> Option<RunId> {
        self.runs.iter().find(|entry| entry.outcome == Outcome::Running).map(|entry| entry.run)
    }

    /// Whether the two say the same, apart from the beat.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        (self.epoch, &self.runs, &self.doubt, self.has_made_way)
            == (other.epoch, &other.runs, &other.doubt, other.has_made_way)
    }

    pub(crate) fn enter(&mut self, entry: Entry) {
        self.has_made_way = false;
        match self.runs.iter_mut().find(|old| old.run == entry.run) {
            Some(old) => *old = entry,
            None => self.runs.push(entry),
        }
        if self.runs.len() > REMEMBERED_RUNS {
            self.forgotten = self.forgotten.max(self.runs.remove(0).settled);
        }
    }
}
