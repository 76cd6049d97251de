//! The names of saved pieces.

use std::{fmt, io};

use serde::{Deserialize, Serialize};
use tidewarp_model::Time;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::{HistoryId, Parcel};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PieceKind {
    Scenario,
    /// A finished Parquet file.
    Part,
    /// The tiles of one machine.
    State(CutId),
    /// A table's rows past its last whole part.
    Tail(CutId),
}

/// The cut that a piece was made for, from which tidying can tell whether a checkpoint replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CutId {
    /// The epoch's number.
    pub epoch: u32,
    pub time: Time,
}

impl PieceKind {
    /// `None` for the pieces that every later checkpoint needs too.
    pub fn cut(self) -> Option<CutId> {
        match self {
            Self::Scenario | Self::Part => None,
            Self::State(cut) | Self::Tail(cut) => Some(cut),
        }
    }

    fn extension(self) -> &'static str {
        match self {
            Self::Scenario => "scenario",
            Self::Part => "parquet",
            Self::State(_) => "state",
            Self::Tail(_) => "tail",
        }
    }
}

/// Names a piece by its content. Its text form is the piece's file name: `RUN-SCENARIO-HASH[-EPOCH-TIME].KIND`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceId {
    pub history: HistoryId,
    pub kind: PieceKind,
    pub hash: u128,
}

impl PieceId {
    pub fn of(history: HistoryId, kind: PieceKind, bytes: &[u8]) -> Self {
        Self { history, kind, hash: xxh3_128(bytes) }
    }

    pub fn of_parcel(history: HistoryId, kind: PieceKind, parcel: &Parcel) -> io::Result<Self> {
        let mut hasher = Xxh3Default::new();
        parcel.pour(|bytes| {
            hasher.update(bytes);
            Ok(())
        })?;
        Ok(Self { history, kind, hash: hasher.digest128() })
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        xxh3_128(bytes) == self.hash
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let fields: Vec<&str> = stem.split('-').collect();
        let [run, scenario, hash, cut @ ..] = &fields[..] else { return None };
        let cut_id =
            |epoch: &str, time: &str| Some(CutId { epoch: epoch.parse().ok()?, time: time.parse().ok()? });
        let kind = match (extension, cut) {
            ("scenario", []) => PieceKind::Scenario,
            ("parquet", []) => PieceKind::Part,
            ("state", [epoch, time]) => PieceKind::State(cut_id(epoch, time)?),
            ("tail", [epoch, time]) => PieceKind::Tail(cut_id(epoch, time)?),
            _ => return None,
        };
        let history = HistoryId { run: run.parse().ok()?, scenario: u64::from_str_radix(scenario, 16).ok()? };
        Some(Self { history, kind, hash: u128::from_str_radix(hash, 16).ok()? })
            .filter(|it| it.to_string() == name)
    }
}

impl fmt::Display for PieceId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:016x}-{:032x}", self.history.run, self.history.scenario, self.hash)?;
        if let Some(CutId { epoch, time }) = self.kind.cut() {
            write!(formatter, "-{epoch}-{time}")?;
        }
        write!(formatter, ".{}", self.kind.extension())
    }
}
