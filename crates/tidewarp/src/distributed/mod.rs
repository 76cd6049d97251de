//! A run by agents, on this machine or on a cluster.

mod cluster_file;
mod follower;
mod live_page;
mod local;
mod monitor;
mod summary;

use std::sync::Arc;
use std::time::Duration;

pub use cluster_file::ClusterFile;
pub use follower::Start;
pub use summary::summarise;
use tidewarp_client::Run;
use tidewarp_credentials::TOKEN_FILE;
use tidewarp_model::ModelSpec;
use tidewarp_results::{Summary, Writer};

use self::follower::RunFollower;
use self::local::LocalCluster;
use crate::finish::{Stopwatch, finish};
use crate::hooks::Reviewer;
use crate::interrupt::Interrupt;
use crate::options::Access;
use crate::request::{Engine, Job, Request};

/// Starts or resumes the run, and stays with it until the folder is as complete as it can be.
pub fn run(
    request: &Request,
    spec: &ModelSpec,
    reviewer: Reviewer,
    folder: Writer,
    start: Start,
    access: &Access,
    stopwatch: &Stopwatch,
) -> anyhow::Result<()> {
    let (folder, interrupt) = (&Arc::new(folder), &Interrupt::watch()?);
    let attend = |agents, job: &Job, advice| {
        let (run, settings) = (Run { agents, id: job.run }, job.settings.clone());
        RunFollower {
            run,
            scenario: &request.scenario,
            settings,
            spec,
            folder,
            start,
            stopwatch,
            interrupt,
            advice,
        }
        .attend()
    };
    let summary = match &request.engine {
        Engine::Local { machines, job } => {
            let cluster = LocalCluster::start(folder, *machines, job)?;
            let agents = access.local_agents(&cluster.run_urls(), cluster.token())?;
            live_page::announce(
                &agents,
                job.run,
                &folder.path().join(ClusterFile::NAME),
                Some(cluster.token()),
            );
            let advice = format!("the agents' logs are in {}", LocalCluster::logs(folder).display());
            block_on(async {
                tokio::select! {
                    summary = attend(agents, job, advice) => summary,
                    Err(error) = cluster.keep_file_current(access) => Err(error),
                }
            })?
        }
        Engine::Cluster { urls, credentials, job } => {
            let advice = "the run may still be going on, and `tidewarp resume` attends to it again";
            let agents = access.cluster_agents(urls, credentials)?;
            live_page::announce(&agents, job.run, &credentials.join(TOKEN_FILE), None);
            block_on(attend(agents, job, advice.into()))?
        }
        Engine::Sequential | Engine::Salvaged => anyhow::bail!("this run has no agents"),
    };
    finish(folder, spec, reviewer.add_warnings(Summary { wall_s: stopwatch.seconds(), ..summary }))
}

/// Runs a future, and leaves behind whatever it had started.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // A name lookup cannot be cancelled, and may take long where a machine has been lost.
    runtime.shutdown_timeout(Duration::from_millis(200));
    result
}
