//! A run by agents, on this machine or a cluster: it is started, watched, and copied into the results folder.

mod cluster_file;
mod local;
mod monitor;
mod summary;

use std::sync::Arc;
use std::time::Duration;

pub use cluster_file::ClusterFile;
pub use local::LocalCluster;
pub use summary::summarise;
use tidewarp_client::{Error, Run, Watch, collect};
use tidewarp_model::{Outline, Scenario};
use tidewarp_results::{Folder, State, Summary, Writer};
use tidewarp_store::Settings;
use tokio::time::{sleep, timeout};

use self::monitor::Monitor;
use crate::exit::{Exit, from_client};
use crate::interrupt::{self, Interrupt};
use crate::options::Access;
use crate::request::{Engine, Request};
use crate::wrap_up::{Stopwatch, own_cpu_s, wrap_up};

/// How long Ctrl-C waits for the cluster to stop the run, and for the last saved parts.
const STOPPING_LIMIT: Duration = Duration::from_secs(5);
/// How long the end of a run waits for the timeline's last rows, which are not worth more.
const TIMELINE_LIMIT: Duration = Duration::from_millis(500);

/// Runs a future, and leaves behind whatever it had started.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // A name lookup cannot be cancelled, and may take long where a machine has been lost.
    runtime.shutdown_timeout(Duration::from_millis(200));
    result
}

pub enum Start {
    Submit,
    Resume { recompute: bool, dead: Vec<String>, earlier: Box<Summary> },
}

/// One command's attendance on a run.
pub struct Attendance {
    pub request: Request,
    pub outline: Outline,
    pub folder: Arc<Writer>,
    pub start: Start,
    pub stopwatch: Stopwatch,
}

impl Attendance {
    pub fn carry_out(self, access: &Access) -> anyhow::Result<()> {
        let interrupt = Interrupt::watch()?;
        let summary = match &self.request.engine {
            Engine::Local { machines, job } => {
                let cluster = LocalCluster::start(&self.folder, *machines, job)?;
                block_on(async {
                    let run = Run {
                        agents: access.local_agents(&cluster.run_urls(), cluster.token())?,
                        id: job.run,
                    };
                    tokio::select! {
                        summary = self.attend(&run, &job.settings, &interrupt) => summary,
                        error = cluster.keep_file_current(access) => error.map(|never| match never {}),
                    }
                })?
            }
            Engine::Cluster { urls, credentials, job } => {
                let run = Run { agents: access.cluster_agents(urls, credentials)?, id: job.run };
                block_on(self.attend(&run, &job.settings, &interrupt))?
            }
            Engine::Sequential | Engine::Salvaged => anyhow::bail!("this run has no agents"),
        };
        wrap_up(&self.folder, &self.outline, &Summary { wall_s: self.stopwatch.seconds(), ..summary })
    }

    async fn attend(&self, run: &Run, settings: &Settings, interrupt: &Interrupt) -> anyhow::Result<Summary> {
        let interrupted = async {
            interrupt.raised().await;
            timeout(STOPPING_LIMIT, run.cancel(interrupt::REASON)).await.ok();
        };
        let interrupted = std::pin::pin!(interrupted);
        let mut interrupted = futures_util::FutureExt::fuse(interrupted);
        let interruption = || Error::Stopped(interrupt::REASON.into());
        let watch = tokio::select! {
            watch = self.begin(run, &self.request.scenario, settings) => watch,
            () = &mut interrupted => Err(interruption()),
        };
        let watch = match watch {
            Ok(watch) => watch,
            Err(error) => return self.without_beginning(error),
        };
        let mut monitor = Monitor::new(run, &watch, self.folder.timeline().unwrap_or_default());
        let until_saved = async {
            tokio::select! {
                _ = watch.end() => {}
                never = monitor.keep_showing() => match never {},
            }
            let saved_s = self.stopwatch.seconds();
            timeout(TIMELINE_LIMIT, monitor.extend_timeline()).await.ok();
            Ok(saved_s)
        };
        let collected = async {
            match collect(&watch, &self.folder).await {
                Err(error @ Error::Local(_)) => Err(error),
                result => Ok(result.err()),
            }
        };
        let (saved_s, failure) = tokio::select! {
            both = futures_util::future::try_join(until_saved, collected) => both.unwrap_or_else(|error| (self.stopwatch.seconds(), Some(error))),
            () = async { interrupted.await; sleep(STOPPING_LIMIT).await } => (self.stopwatch.seconds(), Some(interruption())),
        };
        self.folder.write_timeline(&monitor.into_timeline())?;
        let summary =
            summarise(&watch.manifest(), &self.folder, failure.map(|failure| self.explain(failure)))?;
        Ok(Summary { saved_s, cpu_s: summary.cpu_s + own_cpu_s(), ..summary })
    }

    async fn begin(&self, run: &Run, scenario: &Scenario, settings: &Settings) -> Result<Watch, Error> {
        // Learns of the other agents first, in case the one that was named is lost.
        run.agents.agent().await?;
        match &self.start {
            Start::Submit => run.submit(scenario, settings).await?,
            Start::Resume { recompute, dead, earlier } => {
                match run.resume(settings, *recompute, dead).await {
                    // It was stopped before its submission arrived.
                    Err(Error::NotFound(_)) if !self.has_results(earlier) => {
                        run.submit(scenario, settings).await?
                    }
                    Err(Error::NotFound(message)) => {
                        return Err(Error::Stopped(format!("every checkpoint is lost: {message}")));
                    }
                    other => other?,
                }
            }
        }
        Watch::start(run).await
    }

    fn has_results(&self, earlier: &Summary) -> bool {
        let has_parts = |table: &tidewarp_model::Table| {
            self.folder.parts(&table.name).is_ok_and(|parts| !parts.is_empty())
        };
        earlier.published_gvt > self.outline.start || self.outline.tables.iter().any(has_parts)
    }

    /// A refusal leaves the folder as it was found. Anything else is a stop, which can be resumed.
    fn without_beginning(&self, error: Error) -> anyhow::Result<Summary> {
        let earlier = match (&self.start, &error) {
            (Start::Submit, Error::Refused(_)) => {
                self.folder.remove(Folder::REQUEST)?;
                return Err(from_client(error));
            }
            (Start::Resume { earlier, .. }, Error::Refused(_)) => {
                if earlier.workers > 0 {
                    self.folder.write_summary(earlier)?;
                }
                return Err(Exit::BadInput.because(error.to_string()));
            }
            (Start::Submit, _) => Summary::default(),
            (Start::Resume { earlier, .. }, _) => (**earlier).clone(),
        };
        Ok(Summary { state: State::Stopped, reason: Some(self.explain(error)), ..earlier })
    }

    fn explain(&self, failure: Error) -> String {
        match (&failure, &self.request.engine) {
            (Error::Unanswered(_), Engine::Local { .. }) => {
                format!("{failure}; the agents' logs are in {}", LocalCluster::logs(&self.folder).display())
            }
            (Error::Unanswered(_) | Error::Local(_), Engine::Cluster { .. }) => {
                format!("{failure}; the run may still be going on, and `tidewarp resume` attends to it again")
            }
            _ => failure.to_string(),
        }
    }
}
