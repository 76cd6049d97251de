//! Paces the pieces that a machine sends to others to restore their copies.

use std::collections::VecDeque;
use std::time::Duration;

use tidewarp_checkpoint::{Address, PieceId};

use crate::task::Task;
use crate::timing::TICK;

const MOST_READS: u32 = 4;
/// This only keeps a disk that is faster than the network from filling the memory.
const BYTES_PER_SECOND: f64 = 200e6;
const BYTES_PER_SECOND_BESIDE_ANOTHER_RUN: f64 = 10e6;

#[derive(Default)]
pub struct Copier {
    orders: VecDeque<(PieceId, Address)>,
    reads: u32,
    /// Read, but not yet paid for with time.
    bytes: usize,
    free_at: Duration,
}

impl Copier {
    pub fn order(&mut self, piece: PieceId, to: Address) {
        self.orders.push_back((piece, to));
    }

    pub fn note_read(&mut self, bytes: usize) {
        (self.reads, self.bytes) = (self.reads.saturating_sub(1), self.bytes + bytes);
    }

    pub fn next(&mut self, now: Duration, is_beside_another_run: bool) -> Option<Task> {
        let rate = if is_beside_another_run { BYTES_PER_SECOND_BESIDE_ANOTHER_RUN } else { BYTES_PER_SECOND };
        let cost = Duration::from_secs_f64(std::mem::take(&mut self.bytes) as f64 / rate);
        self.free_at = self.free_at.max(now.saturating_sub(TICK)) + cost;
        if now < self.free_at || self.reads == MOST_READS {
            return None;
        }
        let (piece, to) = self.orders.pop_front()?;
        self.reads += 1;
        Some(Task::ReadPiece { piece, to })
    }
}
