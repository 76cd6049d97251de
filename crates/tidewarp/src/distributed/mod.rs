//! A run by agents, on this machine or on a cluster.

mod cluster;
mod cluster_file;
mod follower;
pub mod live_page;
mod local;
mod monitor;
mod summary;

use std::sync::Arc;
use std::time::Duration;

pub use cluster::{Cluster, Found};
pub use cluster_file::ClusterFile;
pub use follower::{Order, Start, Tables};
pub use local::LocalCluster;
pub use local::checkpoints::LocalCheckpoints;
pub use local::files as local_files;
pub use summary::{missing_files, summarise};
use tidewarp_model::ModelSpec;
use tidewarp_results::{Summary, Writer};

use crate::finish::{Stopwatch, finish};
use crate::hooks::Reviewer;
use crate::interrupt::Interrupt;
use crate::options::Access;
use crate::request::{Engine, Request};

/// Starts or resumes the run, and stays with it until the folder is as complete as it can be.
pub fn run(
    request: &Request,
    spec: &ModelSpec,
    reviewer: Reviewer,
    folder: &Arc<Writer>,
    start: Start,
    access: &Access,
    stopwatch: &Stopwatch,
) -> anyhow::Result<()> {
    let (scenario, models, interrupt) = (&request.scenario, reviewer.models, &Interrupt::watch()?);
    let order = Order { scenario, spec, models, folder, start, tables: Tables::Copied, stopwatch, interrupt };
    finish(folder, spec, reviewer.add_warnings(attend(&request.engine, access, order)?))
}

pub fn attend(engine: &Engine, access: &Access, order: Order) -> anyhow::Result<Summary> {
    let (cluster, stopwatch) = (Cluster::reach(engine, order.folder, access)?, order.stopwatch);
    cluster.announce(cluster.job.run);
    let summary = cluster.attend(cluster.job.run, order)?;
    drop(cluster);
    Ok(Summary { wall_s: stopwatch.seconds(), ..summary })
}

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
