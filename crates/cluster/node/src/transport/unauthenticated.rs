//! Connections that have not yet shown a certificate or the token. They are few, and their time is short.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Notify;

/// The oldest is closed, and not the newest refused, so that idle intruders cannot keep everyone else out.
const MOST_UNAUTHENTICATED: usize = 1024;
pub(crate) const TIME_TO_AUTHENTICATE: Duration = Duration::from_secs(10);

/// On one port. Strangers must not use up the files that the process may open.
pub(crate) fn most_strangers(usual: usize) -> usize {
    usual.min((tidewarp_process::most_files() / 8) as usize)
}

/// The connections on one port that have shown no certificate or token.
pub struct Unauthenticated {
    places: usize,
    waiting: VecDeque<Weak<Admission>>,
}

impl Unauthenticated {
    pub(crate) fn new() -> Self {
        Self::with_places(MOST_UNAUTHENTICATED)
    }

    pub fn with_places(places: usize) -> Self {
        Self { places: most_strangers(places), waiting: VecDeque::new() }
    }

    pub fn enter(&mut self) -> Arc<Admission> {
        if self.waiting.len() == self.places {
            self.waiting
                .retain(|admission| admission.upgrade().is_some_and(|admission| !admission.is_admitted()));
        }
        if self.waiting.len() == self.places
            && let Some(oldest) = self.waiting.pop_front().and_then(|admission| admission.upgrade())
        {
            oldest.evicted.notify_one();
        }
        let admission = Arc::default();
        self.waiting.push_back(Arc::downgrade(&admission));
        admission
    }
}

/// Whether one connection has shown its certificate or token.
#[derive(Default)]
pub struct Admission {
    admitted: AtomicBool,
    evicted: Notify,
}

impl Admission {
    pub fn admit(&self) {
        self.admitted.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_admitted(&self) -> bool {
        self.admitted.load(Ordering::Relaxed)
    }

    /// Runs a connection's work, but drops it if the connection is not admitted in time.
    pub async fn supervise<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let expired = async {
            tokio::time::timeout(TIME_TO_AUTHENTICATE, self.evicted.notified()).await.ok();
            if self.is_admitted() {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            result = work => Some(result),
            () = expired => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_flood_closes_the_oldest_strangers_and_never_an_admitted_connection() {
        let mut unauthenticated = Unauthenticated::new();
        let member = unauthenticated.enter();
        member.admit();
        let crowd: Vec<_> = (0..unauthenticated.places + 10).map(|_| unauthenticated.enter()).collect();
        let is_out = |admission: &Arc<Admission>| {
            tokio::task::unconstrained(admission.supervise(std::future::pending::<()>()))
                .now_or_never()
                .is_some()
        };
        assert!(!is_out(&member));
        assert!(crowd[..10].iter().all(is_out) && !crowd[10..].iter().any(is_out));
    }
}
