//! Room for answers. One is counted only once it has been made, so few are made at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::{Connections, LOOK_INTERVAL, OnDrop, guarded};
use crate::http::Failure;

const MODEST_ANSWERS_AT_ONCE: usize = 8;
/// If no room has come free for this long, those who hold it read too slowly.
const JAM: Duration = Duration::from_secs(3);
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(30);

/// What the making of an answer depends on. Each has its own line, so that no two agents can wait for each other.
#[derive(Clone, Copy)]
pub(in crate::http) enum Source {
    Here,
    /// A piece or a view that is [`Source::Here`] at another agent.
    Elsewhere,
    /// The record and the manifests.
    Published,
}

#[derive(Clone, Copy)]
pub(in crate::http) enum Size {
    Modest,
    /// It may fill the room by itself, and so only one is made at a time.
    Any,
}

/// The right to make one answer. As an extension of a response, it lasts until that has been counted.
#[derive(Clone)]
pub(in crate::http) struct Turn(
    #[expect(dead_code, reason = "it is only to be dropped")] Arc<OwnedSemaphorePermit>,
);

impl Turn {
    /// For work on another thread, which goes on even if its client leaves.
    pub(in crate::http) fn during<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

pub(in crate::http) struct Answers {
    limit: usize,
    held: Arc<AtomicUsize>,
    /// By source, and then by size.
    lines: [[Arc<Semaphore>; 2]; 3],
    connections: Arc<Connections>,
}

impl Answers {
    pub(super) fn new(limit: usize, connections: Arc<Connections>) -> Self {
        let lines =
            std::array::from_fn(|_| [MODEST_ANSWERS_AT_ONCE, 1].map(|turns| Semaphore::new(turns).into()));
        Self { limit, held: Arc::default(), lines, connections }
    }

    pub(in crate::http) async fn turn(&self, source: Source, size: Size) -> Result<Turn, Failure> {
        let line = self.lines[source as usize][size as usize].clone();
        let wait = async {
            let permit = line.acquire_owned().await.expect("it is never closed");
            let began = Instant::now();
            // What no connection holds is waiting for the cache to let go of it.
            while self.is_full() && self.connections.win_back_room(began.elapsed() > JAM) {
                sleep(LOOK_INTERVAL).await;
            }
            Turn(permit.into())
        };
        let turn = timeout(LONGEST_WAIT_FOR_ROOM, wait).await;
        turn.map_err(|_| Failure::unsure("this agent is busy with other large answers"))
    }

    /// The same bytes, which count against the budget until their last clone is dropped.
    pub(in crate::http) fn count(&self, bytes: Bytes) -> Bytes {
        let room = self.take_room(bytes.len());
        guarded(bytes, room)
    }

    /// Until the result is dropped.
    pub(in crate::http) fn take_room(&self, bytes: usize) -> impl Send + use<> {
        let held = self.held.clone();
        held.fetch_add(bytes, Ordering::Relaxed);
        OnDrop(move || _ = held.fetch_sub(bytes, Ordering::Relaxed))
    }

    pub(in crate::http) fn is_full(&self) -> bool {
        self.held.load(Ordering::Relaxed) > self.limit
    }
}
