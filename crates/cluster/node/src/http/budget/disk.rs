//! Turns at the disk. Each job there holds a thread, and whatever it has read, even after its client has left.

use std::io;
use std::sync::Arc;

use tokio::sync::Semaphore;

/// Each kind has its own line, so that a run's status never waits behind listings.
#[derive(Clone, Copy)]
pub(in crate::http) enum DiskJob {
    /// It may go through every file.
    Survey,
    Manifest,
}

const SURVEYS_AT_ONCE: usize = 2;
const MANIFESTS_AT_ONCE: usize = 8;

pub(in crate::http) struct DiskJobs([Arc<Semaphore>; 2]);

impl DiskJobs {
    pub(super) fn new() -> Self {
        Self([SURVEYS_AT_ONCE, MANIFESTS_AT_ONCE].map(|turns| Semaphore::new(turns).into()))
    }

    pub(in crate::http) async fn run<T: Send + 'static>(
        &self,
        kind: DiskJob,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.0[kind as usize].clone().acquire_owned().await.expect("it is never closed");
        let work = move || {
            let _until_the_end = turn;
            work()
        };
        Ok(tokio::task::spawn_blocking(work).await?)
    }
}
