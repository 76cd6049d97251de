//! The parts that this agent has lately written to its disk, whether or not they are published yet.

use std::collections::VecDeque;

use tidewarp_api::PartsKept;
use tidewarp_checkpoint::{PieceId, RunId};

/// A client that misses one loses only its head start.
const MOST_REMEMBERED: usize = 256;

#[derive(Default)]
pub(crate) struct RecentParts {
    /// Each with its number, counted from 0 when the agent starts.
    parts: VecDeque<(u64, PieceId)>,
}

impl RecentParts {
    pub(crate) fn add(&mut self, part: PieceId) {
        self.parts.push_back((self.next(), part));
        self.parts.drain(..self.parts.len().saturating_sub(MOST_REMEMBERED));
    }

    pub(crate) fn of_run(&self, run: RunId, from: u64) -> PartsKept {
        let wanted = self.parts.iter().filter(|(number, part)| *number >= from && part.history.run == run);
        PartsKept { pieces: wanted.map(|(_, part)| part.to_string()).collect(), next: self.next() }
    }

    fn next(&self) -> u64 {
        self.parts.back().map_or(0, |(number, _)| number + 1)
    }
}
