//! The machines that are not among the hosts, and that a new record must hear all the same.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, RunId};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Guest {
    /// How often it has joined or left. Of two accounts, the one with more is the later.
    moves: u32,
    pub address: Address,
}

impl Guest {
    /// One that has never joined.
    pub(crate) fn stranger(address: &Address) -> Self {
        Self { moves: 0, address: address.clone() }
    }

    /// Whether it has joined, and has been neither drained nor declared dead since.
    pub fn belongs(&self) -> bool {
        self.moves % 2 == 1
    }

    /// Once it has joined, or left if it belonged.
    #[must_use]
    pub fn moved(self) -> Self {
        Self { moves: self.moves.saturating_add(1), ..self }
    }

    /// It is filed among the runs, under an id that a client is no more likely to draw than another run's.
    pub(crate) fn key(address: &Address) -> RunId {
        RunId(xxh3_64(address.as_bytes()))
    }
}
