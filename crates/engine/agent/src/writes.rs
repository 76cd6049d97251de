//! Notices when writes to the machine's disk no longer get on.

use std::time::Duration;

use tidewarp_checkpoint::RunId;
use tidewarp_messages::timing::{DISK_HANG, LONGEST_SLOW_WRITE};

/// One step may wait behind the rest, so it is allowed the time that all the unfinished writes would take at this rate.
const LEAST_BYTES_PER_SECOND: f64 = 10e6;
const LEAST_RISE: Duration = Duration::from_millis(400);
/// A disk that is always slow must not be taken to hang whenever one write is slower still.
const USUAL_TIMES_IN_A_HANG: u32 = 16;

#[derive(Default)]
pub struct Writes {
    unfinished: u32,
    bytes: usize,
    /// The run of each manifest among them.
    pub manifests: Vec<RunId>,
    /// When one last finished, or none was seen to be waiting.
    finished_at: Duration,
    /// The same, or when one last took a step.
    moved_at: Duration,
    /// The longest that the disk has stood still and then gone on by itself.
    slowest: Duration,
    /// How long a write has lately taken, with its wait behind others.
    pub usual_time: Duration,
}

impl Writes {
    pub fn begin(&mut self, bytes: usize, manifest_of: Option<RunId>) {
        self.manifests.extend(manifest_of);
        (self.unfinished, self.bytes) = (self.unfinished + 1, self.bytes + bytes);
    }

    pub fn finish(&mut self, now: Duration, bytes: usize, manifest_of: Option<RunId>) {
        if let Some(position) = self.manifests.iter().position(|&run| Some(run) == manifest_of) {
            self.manifests.swap_remove(position);
        }
        (self.unfinished, self.bytes) = (self.unfinished.saturating_sub(1), self.bytes.saturating_sub(bytes));
        let gap = now.saturating_sub(std::mem::replace(&mut self.finished_at, now));
        // Each write that was waiting has waited so long. One stall must not pass for a slow disk.
        let waited = gap.saturating_mul(self.unfinished + 1).min(self.usual_time * 3 + LEAST_RISE);
        self.usual_time = (self.usual_time * 7 + waited) / 8;
        self.note_step(now);
    }

    pub fn note_step(&mut self, now: Duration) {
        let stood = now.saturating_sub(std::mem::replace(&mut self.moved_at, now));
        if stood < LONGEST_SLOW_WRITE {
            self.slowest = self.slowest.max(stood);
        }
    }

    pub fn are_done(&self) -> bool {
        self.unfinished == 0
    }

    /// A pause of the agent's own is not held against the disk.
    pub fn tick(&mut self, now: Duration, pause: Duration) {
        for time in [&mut self.finished_at, &mut self.moved_at] {
            *time = if self.unfinished == 0 { now } else { now.min(*time + pause) };
        }
    }

    /// For how much longer than it should the disk has stood still.
    pub fn overdue(&self, now: Duration) -> Option<Duration> {
        let for_size = Duration::from_secs_f64(self.bytes as f64 / LEAST_BYTES_PER_SECOND);
        let for_slowness = (self.usual_time * USUAL_TIMES_IN_A_HANG).min(LONGEST_SLOW_WRITE);
        let due = self.moved_at + DISK_HANG.max(self.slowest * 3 / 2).max(for_slowness) + for_size;
        now.checked_sub(due).filter(|_| self.unfinished > 0)
    }
}
