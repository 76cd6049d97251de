//! Bounds what clients can make an agent hold: a quarter of its budget in [`requests`], half in [`answers`], and a number of
//! [`connections`] and of jobs at the [`disk`].
//!
//! Whoever finds no room waits, and wins it back from those who hold it without using it. They lose nothing by that, since
//! every request may be repeated, and a reader asks again from the row that it had reached.

mod answers;
mod connections;
mod disk;
mod requests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

pub(super) use self::answers::{Answers, Size, Source, Turn};
pub(super) use self::connections::{Access, Connection, Connections};
pub(super) use self::disk::{DiskJob, DiskJobs};
pub(super) use self::requests::{Requests, Room};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Budget {
    pub requests: Arc<Requests>,
    pub answers: Answers,
    pub disk: DiskJobs,
    pub connections: Arc<Connections>,
    /// The cache's rows count as answers too, and take at most half their room.
    pub cache_bytes: u64,
}

impl Budget {
    pub(super) fn new(bytes: u64) -> Self {
        let connections = Arc::new(Connections::new(bytes, tidewarp_process::most_files()));
        Self {
            requests: Requests::new(bytes as usize / 4),
            answers: Answers::new(bytes as usize / 2, connections.clone()),
            disk: DiskJobs::new(),
            connections,
            cache_bytes: bytes / 4,
        }
    }
}

/// The same bytes, which keep `guard` until their last clone is dropped.
fn guarded(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Owner<G>(Bytes, G);

    impl<G> AsRef<[u8]> for Owner<G> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Owner(bytes, guard))
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

#[cfg(test)]
mod tests;
