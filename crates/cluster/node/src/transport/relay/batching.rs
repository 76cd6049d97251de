//! When the frames that workers have posted for other machines are worth a packet.
//!
//! Workers that share cores finish a step one after another. The batch goes when the last of them has posted or gone to
//! sleep, since by then nothing more is coming. The workers decide this among themselves, so the relay wakes only once.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::transport::shared::{Segment, Signal};

/// A worker with much more to do than the others holds up their frames no longer than this.
const LONGEST_WAIT: Duration = Duration::from_millis(4);
/// If that worker is not even running, nobody notices the time, and the relay goes by its own clock.
pub(super) const OVERDUE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(crate) struct Batching<'a>(pub &'a Segment);

impl Batching<'_> {
    pub(crate) fn note_posted(self, worker: usize) {
        self.0.has_posted(worker).store(1, SeqCst);
        self.0.unrelayed_since().compare_exchange(0, now_ns(), SeqCst, SeqCst).ok();
    }

    /// A worker calls this after each slice of work, and once it has prepared to sleep.
    pub(crate) fn wake_relay_if_ready(self) {
        let (segment, Some(age)) = (self.0, self.age()) else { return };
        let is_done = |worker| segment.has_posted(worker).load(SeqCst) != 0 || segment.bell(worker).is_idle();
        // Where each worker has a core, a packet costs less than the wait.
        if !segment.layout.is_crowded || age > LONGEST_WAIT || (0..segment.layout.workers).all(is_done) {
            segment.signal(segment.layout.relay(), Signal::Frames);
        }
    }

    pub(super) fn is_overdue(self) -> bool {
        self.age().is_some_and(|age| age >= OVERDUE)
    }

    /// The relay calls this before it empties its inbox, so that a frame which comes too late starts another batch.
    pub(super) fn begin_next(self) {
        (0..self.0.layout.workers).for_each(|worker| self.0.has_posted(worker).store(0, SeqCst));
        self.0.unrelayed_since().store(0, SeqCst);
    }

    fn age(self) -> Option<Duration> {
        let since = Some(self.0.unrelayed_since().load(SeqCst)).filter(|&since| since != 0)?;
        Some(Duration::from_nanos(now_ns().saturating_sub(since)))
    }
}

/// The same in every process.
fn now_ns() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
