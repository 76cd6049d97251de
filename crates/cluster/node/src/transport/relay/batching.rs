//! The batch that workers are posting to, as they and the relay see it in shared memory.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewarp_worker::{OVERDUE_BATCH, is_batch_ready};

use crate::os::clocks::machine_time;
use crate::transport::shared::{Segment, Signal};

#[derive(Clone, Copy)]
pub(crate) struct Batching<'a>(pub &'a Segment);

impl Batching<'_> {
    pub(crate) fn note_posted(self, worker: usize, is_urgent: bool) {
        self.0.has_posted(worker).store(1, SeqCst);
        self.0.unrelayed_since().compare_exchange(0, machine_time().as_nanos() as u64, SeqCst, SeqCst).ok();
        let Self(segment) = self;
        let have_posted =
            (0..segment.layout.workers).map(|worker| segment.has_posted(worker).load(SeqCst) != 0);
        if is_batch_ready(segment.layout.is_crowded, is_urgent, have_posted) {
            segment.signal(segment.layout.relay(), Signal::Frames);
        }
    }

    /// How long it is until the batch is overdue. One that has not begun has all its time.
    pub(super) fn time_left(self) -> Duration {
        OVERDUE_BATCH.saturating_sub(self.age().unwrap_or_default())
    }

    /// The relay calls this before it empties its inbox, so that a frame which comes too late starts another batch.
    pub(super) fn begin_next(self) {
        (0..self.0.layout.workers).for_each(|worker| self.0.has_posted(worker).store(0, SeqCst));
        self.0.unrelayed_since().store(0, SeqCst);
    }

    fn age(self) -> Option<Duration> {
        let since = Some(self.0.unrelayed_since().load(SeqCst)).filter(|&since| since != 0)?;
        Some(machine_time().saturating_sub(Duration::from_nanos(since)))
    }
}
