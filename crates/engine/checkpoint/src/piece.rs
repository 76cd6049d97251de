//! The names of runs, machines and saved pieces.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// A machine, named by its agent's `host:port`.
pub type Address = Arc<str>;

/// Chosen at random by the client, so that submitting twice starts one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for RunId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// A checkpoint's place in a cluster's history. A greater id supersedes a lesser one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckpointId {
    pub epoch: u64,
    /// 0 is the epoch's restatement of the checkpoint that it started from.
    pub sequence: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PieceKind {
    Scenario,
    /// The tiles of one machine at one cut.
    State,
    /// A finished Parquet file.
    Part,
}

impl PieceKind {
    fn extension(self) -> &'static str {
        match self {
            Self::Scenario => "scenario",
            Self::State => "state",
            Self::Part => "parquet",
        }
    }
}

/// Names a piece by its content. Its text form is the piece's file name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceId {
    pub run: RunId,
    /// The checkpoint that it was made for. Tidying spares pieces of checkpoints still to be published.
    pub born: CheckpointId,
    pub kind: PieceKind,
    pub hash: u128,
}

impl PieceId {
    pub fn of(run: RunId, born: CheckpointId, kind: PieceKind, bytes: &[u8]) -> Self {
        Self { run, born, kind, hash: xxh3_128(bytes) }
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        xxh3_128(bytes) == self.hash
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let kinds = [PieceKind::Scenario, PieceKind::State, PieceKind::Part];
        let kind = kinds.into_iter().find(|kind| kind.extension() == extension)?;
        let (prefix, hash) = stem.rsplit_once('-')?;
        let (run, born) = parse_prefix(prefix)?;
        Some(Self { run, born, kind, hash: u128::from_str_radix(hash, 16).ok()? })
    }
}

impl fmt::Display for PieceId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:032x}.{}", prefix(self.run, self.born), self.hash, self.kind.extension())
    }
}

/// How the names of pieces and manifests begin.
pub(crate) fn prefix(run: RunId, id: CheckpointId) -> String {
    format!("{run}-{}-{}", id.epoch, id.sequence)
}

pub(crate) fn parse_prefix(text: &str) -> Option<(RunId, CheckpointId)> {
    let (run, id) = text.split_once('-')?;
    let (epoch, sequence) = id.split_once('-')?;
    Some((run.parse().ok()?, CheckpointId { epoch: epoch.parse().ok()?, sequence: sequence.parse().ok()? }))
}
