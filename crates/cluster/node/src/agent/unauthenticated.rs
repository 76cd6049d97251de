//! Connections that have not yet shown a certificate or the token. They are few, and their time is short.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Notify;

/// Turning out the oldest, and not refusing the newest, keeps idle intruders from holding the listener shut.
const MOST_GUESTS: usize = 1024;
const LONGEST_STAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Unauthenticated(VecDeque<Weak<Guest>>);

impl Unauthenticated {
    pub(super) fn enter(&mut self) -> Arc<Guest> {
        if self.0.len() == MOST_GUESTS {
            self.0.retain(|guest| guest.upgrade().is_some_and(|guest| !guest.is_admitted()));
        }
        if self.0.len() == MOST_GUESTS
            && let Some(oldest) = self.0.pop_front().and_then(|guest| guest.upgrade())
        {
            oldest.crowded_out.notify_one();
        }
        let guest = Arc::default();
        self.0.push_back(Arc::downgrade(&guest));
        guest
    }
}

#[derive(Default)]
pub(crate) struct Guest {
    admitted: AtomicBool,
    crowded_out: Notify,
}

impl Guest {
    pub(crate) fn admit(&self) {
        self.admitted.store(true, Ordering::Relaxed);
    }

    fn is_admitted(&self) -> bool {
        self.admitted.load(Ordering::Relaxed)
    }

    /// Runs a connection's work, but drops it if the guest is not admitted in time.
    pub(super) async fn attend<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let turned_out = async {
            tokio::time::timeout(LONGEST_STAY, self.crowded_out.notified()).await.ok();
            if self.is_admitted() {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            result = work => Some(result),
            () = turned_out => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_crowd_turns_out_the_oldest_strangers_and_never_an_admitted_guest() {
        let mut unauthenticated = Unauthenticated::default();
        let member = unauthenticated.enter();
        member.admit();
        let crowd: Vec<_> = (0..MOST_GUESTS + 10).map(|_| unauthenticated.enter()).collect();
        let is_out = |guest: &Arc<Guest>| {
            tokio::task::unconstrained(guest.attend(std::future::pending::<()>())).now_or_never().is_some()
        };
        assert!(!is_out(&member));
        assert!(crowd[..10].iter().all(is_out) && !crowd[10..].iter().any(is_out));
    }
}
