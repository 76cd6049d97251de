//! How long a request of an upload is waited for, before it is taken for lost and the piece is sent again.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewarp_checkpoint::PORTION_BYTES;

/// A larger object is sent in parts, which a store wants to be at least this large.
pub(super) const PART_BYTES: usize = 5 << 20;
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
/// A request may take this many times as long as is usual for its size, or as the last try was given.
pub(super) const PATIENCE_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct UploadPace {
    part_milliseconds: AtomicU64,
}

impl UploadPace {
    pub(super) fn first_patience(&self, piece_bytes: usize) -> Duration {
        let usual = self.part().mul_f64(piece_bytes.min(PART_BYTES) as f64 / PART_BYTES as f64);
        LEAST_PATIENCE.max(usual * PATIENCE_FACTOR)
    }

    /// One late answer says little of the line, so the pace falls only step by step.
    pub(super) fn note(&self, piece_bytes: usize, took: Duration) {
        if piece_bytes >= PORTION_BYTES {
            let slowest = LEAST_PATIENCE.max(self.part() * PATIENCE_FACTOR);
            let part = took.mul_f64(PART_BYTES as f64 / piece_bytes as f64).min(slowest);
            self.part_milliseconds.store(part.as_millis() as u64, Relaxed);
        }
    }

    fn part(&self) -> Duration {
        Duration::from_millis(self.part_milliseconds.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_late_answer_adds_little_patience_and_a_slow_line_gets_enough() {
        for bytes in [PORTION_BYTES, 1 << 20, PART_BYTES, 3 * PART_BYTES] {
            let pace = UploadPace::default();
            pace.note(bytes, Duration::from_millis(50));
            pace.note(PORTION_BYTES, Duration::from_secs(8));
            assert!(pace.first_patience(bytes) <= Duration::from_secs(40), "{bytes}");

            let slowly = |bytes: usize| Duration::from_secs(bytes as u64 / 20_000);
            (0..2).for_each(|_| pace.note(bytes, slowly(bytes)));
            assert!(pace.first_patience(bytes) > 2 * slowly(bytes.min(PART_BYTES)), "{bytes}");
        }
    }
}
