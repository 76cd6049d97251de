//! Bounds what clients can make an agent hold: a quarter of its budget in requests, and half in answers.
//!
//! Whoever finds no room waits. Room for answers is won back from readers that have stopped reading, by cutting their
//! connections. They lose nothing by that, since a reader asks again from the row that it had reached.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use super::Failure;

/// Requests of up to this size take no room, so that a cancel never waits behind an upload.
const SMALL_REQUEST: usize = 16 << 10;
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
/// An answer is counted only once it has been read and encoded, so this many may be on top of the limit.
const ANSWERS_MADE_AT_ONCE: usize = 8;
/// A reader that has taken nothing for this long has stalled.
const STALL: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Budget {
    bytes: usize,
    /// In KiB.
    requests: Arc<Semaphore>,
    answer_bytes: Arc<AtomicUsize>,
    making: Semaphore,
}

impl Budget {
    pub(super) fn new(bytes: u64) -> Self {
        let (bytes, making) = (bytes as usize, Semaphore::new(ANSWERS_MADE_AT_ONCE));
        Self {
            bytes,
            requests: Semaphore::new((bytes / 4).div_ceil(1024)).into(),
            answer_bytes: Arc::default(),
            making,
        }
    }

    pub(super) fn largest_request(&self) -> usize {
        self.bytes / 4
    }

    /// The cache's rows count as answers too, and take at most half their room.
    pub(super) fn cache_bytes(&self) -> u64 {
        self.bytes as u64 / 4
    }

    pub(super) fn too_large(&self, bytes: usize) -> Failure {
        let (size, limit) = (bytes.div_ceil(1 << 20), self.largest_request() >> 20);
        let reason = format!(
            "no room: the request has {size} MiB, and this agent takes {limit} MiB, a quarter of its --memory"
        );
        Failure::new(StatusCode::PAYLOAD_TOO_LARGE, reason)
    }

    pub(super) async fn admit_request(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Failure> {
        if bytes > self.largest_request() {
            return Err(self.too_large(bytes));
        }
        let kibibytes =
            if bytes <= SMALL_REQUEST { 0 } else { bytes.div_ceil(1024).try_into().unwrap_or(u32::MAX) };
        let room = timeout(LONGEST_WAIT_FOR_ROOM, self.requests.clone().acquire_many_owned(kibibytes)).await;
        room.map_err(|_| Failure::unsure("this agent is busy with other large requests"))?
            .map_err(Failure::unsure)
    }

    /// Hold the permit while making an answer, and [`Self::count`] what comes of it.
    pub(super) async fn room_for_an_answer(&self) -> SemaphorePermit<'_> {
        let permit = self.making.acquire().await.expect("it is never closed");
        // By then every stalled reader has been cut. What is left is moving, or is waiting for the cache to let go of it.
        let deadline = Instant::now() + 2 * STALL;
        while self.is_full() && Instant::now() < deadline {
            sleep(LOOK_INTERVAL).await;
        }
        permit
    }

    /// The same bytes, which count against the budget until their last clone is dropped.
    pub(super) fn count(&self, bytes: Bytes) -> Bytes {
        let (total, length) = (self.answer_bytes.clone(), bytes.len());
        total.fetch_add(length, Ordering::Relaxed);
        on_drop(bytes, move || _ = total.fetch_sub(length, Ordering::Relaxed))
    }

    /// Returns when the connection is to be cut.
    pub(super) async fn wants_back(&self, unsent: &Unsent) {
        while !(self.is_full() && unsent.has_stalled()) {
            sleep(STALL / 2).await;
        }
    }

    fn is_full(&self) -> bool {
        self.answer_bytes.load(Ordering::Relaxed) > self.bytes / 2
    }
}

/// What a connection has been given to send, and has not yet written.
#[derive(Clone, Default)]
pub(super) struct Unsent(Arc<Mutex<Progress>>);

#[derive(Default)]
struct Progress {
    messages: usize,
    moved_at: Option<Instant>,
}

impl Unsent {
    pub(super) fn track(&self, bytes: Bytes) -> Bytes {
        self.change(1);
        let unsent = self.clone();
        on_drop(bytes, move || unsent.change(-1))
    }

    fn change(&self, messages: isize) {
        let mut progress = self.lock();
        *progress = Progress {
            messages: progress.messages.saturating_add_signed(messages),
            moved_at: Some(Instant::now()),
        };
    }

    fn has_stalled(&self) -> bool {
        let progress = self.lock();
        progress.messages > 0 && progress.moved_at.is_some_and(|then| then.elapsed() > STALL)
    }

    fn lock(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().expect("nothing panics while holding the lock")
    }
}

pub(super) fn on_drop(bytes: Bytes, then: impl FnOnce() + Send + 'static) -> Bytes {
    struct Owner<F: FnOnce()>(Bytes, Option<F>);

    impl<F: FnOnce()> AsRef<[u8]> for Owner<F> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    impl<F: FnOnce()> Drop for Owner<F> {
        fn drop(&mut self) {
            self.1.take().into_iter().for_each(|then| then());
        }
    }

    Bytes::from_owner(Owner(bytes, Some(then)))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn requests_wait_for_room_and_oversized_ones_are_refused() {
        let budget = Budget::new(4 << 20);
        let refusal = budget.admit_request((1 << 20) + 1).await.unwrap_err();
        assert_eq!(refusal.status, StatusCode::PAYLOAD_TOO_LARGE);
        let first = budget.admit_request(1 << 20).await.unwrap();
        assert!(budget.admit_request(100).now_or_never().is_some());
        assert!(budget.admit_request(1 << 19).now_or_never().is_none());
        drop(first);
        assert!(budget.admit_request(1 << 19).await.is_ok());
    }

    #[tokio::test]
    async fn a_stalled_reader_is_cut_only_while_its_room_is_needed() {
        let (budget, stalled, waiting) = (Budget::new(1000), Unsent::default(), Unsent::default());
        let held = stalled.track(budget.count(vec![0; 400].into()));
        sleep(STALL + LOOK_INTERVAL).await;
        assert!(budget.wants_back(&stalled).now_or_never().is_none());
        let _cached = budget.count(vec![0; 200].into());
        assert!(budget.room_for_an_answer().now_or_never().is_none());
        assert!(budget.wants_back(&stalled).now_or_never().is_some());
        assert!(budget.wants_back(&waiting).now_or_never().is_none());
        drop(held);
        assert!(budget.room_for_an_answer().now_or_never().is_some());
    }
}
