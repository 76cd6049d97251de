//! Tells a slow link from a silent agent. Every limit on a question counts only time without progress.

use std::sync::Mutex;

use tokio::time::{Instant, sleep_until};

/// When something last moved.
#[derive(Default)]
pub(crate) struct Headway(Mutex<Option<Instant>>);

impl Headway {
    pub fn note(&self) {
        *self.0.lock().expect("nothing panics while it holds the time") = Some(Instant::now());
    }

    /// The latest move, or `start` if there has been none since.
    pub fn latest_since(&self, start: Instant) -> Instant {
        self.0.lock().expect("nothing panics while it holds the time").map_or(start, |at| at.max(start))
    }
}

/// Waits for a deadline that may be put off meanwhile.
pub(crate) async fn until(deadline: impl Fn() -> Instant) {
    while deadline() > Instant::now() {
        sleep_until(deadline()).await;
    }
}
