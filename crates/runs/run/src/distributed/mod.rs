//! A run by agents, on this machine or on a cluster.

mod cluster;
mod cluster_file;
mod follower;
pub mod live_page;
mod local;
mod monitor;
mod reminder;
mod summary;

use std::time::Duration;

pub use cluster::{Cluster, Found};
pub use cluster_file::ClusterFile;
pub use follower::Start;
pub(crate) use follower::{Order, Tables};
pub use local::checkpoints::LocalCheckpoints;
pub use local::{LocalCluster, files as local_files};
pub use reminder::{Reminder, remind};
pub use summary::{missing_files, summarise};

/// Runs a future, and leaves behind whatever it had started.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    Runtime::new()?.block_on(future)
}

/// Tokio's, but it does not wait long for its tasks when it is dropped.
struct Runtime(Option<tokio::runtime::Runtime>);

impl Runtime {
    fn new() -> std::io::Result<Self> {
        Ok(Self(Some(tokio::runtime::Runtime::new()?)))
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.0.as_ref().expect("only dropping takes it").block_on(future)
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        // A name lookup cannot be cancelled, and may take long where a machine has been lost.
        self.0.take().into_iter().for_each(|runtime| runtime.shutdown_timeout(Duration::from_millis(200)));
    }
}
