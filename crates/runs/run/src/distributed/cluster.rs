//! The agents that a command has its runs carried out by: its own on this machine, or a cluster's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewarp_checkpoint::{Manifest, Outcome, RunId, Settings, SettingsPatch};
use tidewarp_client::{Agents, Error, Run, Watch, collect};
use tidewarp_results::{Summary, Writer, hex};
use tidewarp_rows::digest_without_asides;
use tokio::time::timeout;

use super::follower::{Order, QUESTION_LIMIT, RunFollower};
use super::local::LocalCluster;
use super::{ClusterFile, Runtime, live_page};
use crate::Cores;
use crate::access::Access;
use crate::exit::{Exit, from_client};
use crate::interrupt::{self, Interrupt};
use crate::progress::note;
use crate::request::{Engine, Job};

/// How long after Ctrl-C a request that is on its way is waited for.
const ERRAND_LIMIT: Duration = Duration::from_secs(2);
const UNANSWERED: &str = "interrupted before the cluster had answered, so its work may still be going on";

const RELEASES_AT_ONCE: usize = 8;
/// With no more, a worker of the traffic model keeps within the usual budget of memory.
const LPS_FOR_A_WORKER: u32 = 100_000;

/// For a run that goes on beside those of one core. The queue counts it as one of them. What the user has asked for stands.
fn with_few(settings: Settings, workers: u32) -> Settings {
    let runs_at_once = settings.runs_at_once.or(Some(Settings::ONE_FOR_EACH_CORE));
    match settings.workers.or(settings.machines) {
        Some(_) => Settings { runs_at_once, ..settings },
        None => {
            Settings { workers: Some(workers), machines: Some(workers.div_ceil(2)), runs_at_once, ..settings }
        }
    }
}

/// What the agents have under an id.
pub enum Found {
    Nothing,
    RunWithoutManifest,
    Run(Box<Manifest>),
}

impl Found {
    pub fn has_finished_with(&self, digest: &str) -> bool {
        matches!(self, Self::Run(it) if it.outcome == Outcome::Finished
            && hex(digest_without_asides(&it.spec.tables, &it.digests())) == digest)
    }
}

pub struct Cluster {
    pub job: Job,
    engine: Engine,
    /// One for all runs, since the connections to the agents belong to it.
    runtime: Runtime,
    agents: Agents,
    access: Access,
    /// The command's own.
    folder: Arc<Writer>,
    /// They last as long as this does.
    local: Option<LocalCluster>,
    /// What to tell a user whose command has lost touch with a run.
    advice: String,
}

impl Cluster {
    /// Local agents keep their data in `folder`.
    pub fn reach(engine: &Engine, folder: &Arc<Writer>, access: &Access) -> anyhow::Result<Self> {
        let job = engine.job().context("this run has no agents")?.clone();
        // It keeps a few connections to every agent.
        tidewarp_process::allow_many_files()?;
        let (agents, local, advice) = match engine {
            Engine::Cluster { urls, known, credentials, .. } => {
                let advice = "the run may still be going on, and `tidewarp resume` attends to it again";
                (access.recorded_agents(urls, known.as_ref(), credentials)?, None, advice.into())
            }
            Engine::Local { machines, .. } => {
                let local = LocalCluster::start(folder, *machines, &job)?;
                let advice = format!("the agents' logs are in {}", LocalCluster::logs(folder).display());
                let agents = access.local_agents(&local.run_urls(), local.token())?;
                (agents, Some(local), advice)
            }
            Engine::Sequential | Engine::Salvaged => unreachable!("they have no job"),
        };
        let (engine, access, folder) = (engine.clone(), access.clone(), folder.clone());
        Ok(Self { job, engine, runtime: Runtime::new()?, agents, access, folder, local, advice })
    }

    /// Tells the user where to watch a run.
    pub fn announce(&self, run: RunId) {
        let Some((local, url)) = self.local.as_ref().zip(self.agents.url("/live")) else {
            return self.serve_page(Some(run));
        };
        live_page::announce(&url, Some(run), local.token(), &self.folder.path().join(ClusterFile::NAME));
    }

    /// From this command. With no run, the page follows the command's.
    pub fn serve_page(&self, run: Option<RunId>) {
        let serve = async { live_page::open(self.agents.clone(), run, 0).await.map(tokio::spawn) };
        if let Err(error) = self.runtime.block_on(serve) {
            note(format_args!("warning: there is no live page: {error}"));
        }
    }

    /// A cluster that does not answer gives an error, and never [`Found::Nothing`].
    pub fn find(&self, id: RunId, interrupt: &Interrupt) -> anyhow::Result<Found> {
        let run = Run { agents: self.agents.clone(), id };
        let errand = async {
            match run.manifest().await {
                Ok(manifest) => Ok(Found::Run(manifest.into())),
                Err(Error::NotFound(_)) => Ok(Found::Nothing),
                Err(Error::Stopped(_)) => Ok(Found::RunWithoutManifest),
                Err(error) => Err(error),
            }
        };
        self.run_errand(errand, interrupt).map_err(from_client)
    }

    /// Whether the agents answer, and say that something which this run had saved is out of their reach.
    pub fn has_lost(&self, id: RunId, interrupt: &Interrupt) -> bool {
        let run = Run { agents: self.agents.clone(), id };
        let errand = async {
            Ok(match timeout(QUESTION_LIMIT, run.manifest()).await {
                Ok(Ok(manifest)) => {
                    matches!(&manifest.outcome, Outcome::Stopped { reason } if reason.is_loss())
                }
                answer => matches!(answer, Ok(Err(Error::Stopped(_)))),
            })
        };
        self.run_errand(errand, interrupt).unwrap_or(false)
    }

    /// Whether any agent does so at once.
    pub fn answers(&self, interrupt: &Interrupt) -> bool {
        let errand = async { Ok(matches!(timeout(QUESTION_LIMIT, self.agents.agent()).await, Ok(Ok(_)))) };
        self.run_errand(errand, interrupt).unwrap_or(false)
    }

    /// About how many its workers have between them.
    pub fn cores(&self, interrupt: &Interrupt) -> anyhow::Result<u64> {
        match self.local {
            Some(_) => Ok(self.job.settings.workers.map_or(*crate::CORES as u64, u64::from)),
            None => Ok(self.run_errand(self.agents.agent(), interrupt).map_err(from_client)?.cluster_cores),
        }
    }

    /// Leaves finished runs to the agents' `--keep`, unless they are deleted already. Gives those that the agents have never had.
    pub fn release(&self, ids: Vec<RunId>, interrupt: &Interrupt) -> Result<Vec<RunId>, Error> {
        let release = |id| async move {
            let run = Run { agents: self.agents.clone(), id };
            match run.status().await {
                Ok(status) if status.state == "finished" => {
                    if run.manifest().await?.is_of_an_earlier_study() {
                        run.set_held(true).await?;
                    }
                    run.set_held(false).await.map(|()| None)
                }
                Ok(_) => Ok(None),
                Err(error @ Error::NotFound(_)) => Ok((!run.is_deleted_by(&error)).then_some(id)),
                Err(error) => Err(error),
            }
        };
        let answers = stream::iter(ids).map(release).buffer_unordered(RELEASES_AT_ONCE);
        Ok(self.run_errand(answers.try_collect::<Vec<_>>(), interrupt)?.into_iter().flatten().collect())
    }

    /// Starts or resumes a run, and stays with it to its end.
    pub(crate) fn attend(&self, id: RunId, order: Order) -> anyhow::Result<Summary> {
        let run = Run { agents: self.agents.clone(), id };
        let Self { engine, advice, folder: home, .. } = self;
        let mut job = self.job.clone();
        match order.cores {
            Cores::One { bytes } => job.settings = job.settings.for_one_core(bytes),
            Cores::Few { workers } if self.local.is_none() => {
                job.settings = with_few(job.settings, workers.max(order.spec.lps / LPS_FOR_A_WORKER));
                // These were chosen together, and not by the user.
                if job.asked.workers.or(job.asked.machines).is_some() {
                    (job.asked.workers, job.asked.machines) = (Some(None), Some(None));
                }
            }
            _ => {}
        }
        let settings = &job.settings;
        let follower = RunFollower {
            run,
            engine,
            settings,
            patch: job.asked.with_values_of(settings),
            order,
            advice,
            home,
            is_new: false.into(),
        };
        self.work_on(id, follower.attend())
    }

    /// Copies the tables of a finished run.
    pub fn copy(&self, id: RunId, folder: &Arc<Writer>, interrupt: &Interrupt) -> anyhow::Result<()> {
        let run = Run { agents: self.agents.clone(), id };
        self.work_on(id, async {
            tokio::select! {
                copied = async { collect(&Watch::start(&run).await?, folder).await } => copied.map_err(Exit::Stopped.mark()),
                () = interrupt.raised() => Err(Exit::Stopped.because(interrupt::REASON)),
            }
        })
    }

    /// Those of one table of a finished run, as Parquet.
    pub fn parts_of(&self, id: RunId, table: usize, interrupt: &Interrupt) -> anyhow::Result<Vec<Bytes>> {
        let run = Run { agents: self.agents.clone(), id };
        let fetch = async {
            let watch = Watch::start(&run).await?;
            watch.end().await?;
            let (mut parts, mut row) = (Vec::new(), 0);
            for part in
                watch.manifest().parts.get(table).into_iter().flatten().filter(|it| it.digest.rows > 0)
            {
                parts.push(watch.fetch(table, row).await?.bytes);
                row += part.digest.rows;
            }
            Ok::<_, Error>(parts)
        };
        self.work_on(id, async {
            tokio::select! {
                parts = fetch => parts.map_err(Exit::Stopped.mark()),
                () = interrupt.raised() => Err(Exit::Stopped.because(interrupt::REASON)),
            }
        })
    }

    /// Carries out the options of `resume` for a run whose results are all in its folder.
    pub fn look_after(&self, recompute: bool, dead: &[String], interrupt: &Interrupt) -> anyhow::Result<()> {
        let run = Run { agents: self.agents.clone(), id: self.job.run };
        let errand = async {
            match run.resume(self.job.asked.clone(), recompute, dead).await {
                // The hosts are declared dead before the run is looked for.
                Err(Error::NotFound(_)) if !recompute => Ok(()),
                Ok(()) if recompute => Watch::start(&run).await?.end().await,
                other => other,
            }
        };
        self.run_errand(errand, interrupt).map_err(from_client)
    }

    /// Gives a finished run as many copies as the job's settings ask for.
    pub fn set_copies(&self, id: RunId, interrupt: &Interrupt) -> Result<(), Error> {
        let run = Run { agents: self.agents.clone(), id };
        let (copies, patience) = (Some(self.job.settings.copies), self.job.asked.patience);
        let copies = SettingsPatch { copies, patience, ..SettingsPatch::default() };
        self.run_errand(run.resume(copies, false, &[]), interrupt)
    }

    pub fn has_deleted_its_run(&self, failure: &Error) -> bool {
        Run { agents: self.agents.clone(), id: self.job.run }.is_deleted_by(failure)
    }

    pub fn delete(&self, id: RunId, interrupt: &Interrupt) -> Result<(), Error> {
        let run = Run { agents: self.agents.clone(), id };
        self.run_errand(async { run.delete(&run.ticket().await?).await }, interrupt)
    }

    /// Deletes a run that may be going on. It fails with [`Error::NotFound`] only if the agents have never had it.
    pub fn call_off(&self, id: RunId, interrupt: &Interrupt) -> Result<(), Error> {
        let run = Run { agents: self.agents.clone(), id };
        let errand = async {
            // A repeated deletion would wait for as many disks as the run once had copies.
            match run.status().await {
                Err(error) if run.is_deleted_by(&error) => return Ok(()),
                Err(error @ (Error::NotFound(_) | Error::Unanswered(_))) => return Err(error),
                _ => {}
            }
            match run.cancel("it is no longer needed").await {
                Err(Error::NotFound(_)) => Ok(()),
                Err(refusal) if refusal.is_overtaken() => Err(refusal),
                _ => run.delete(&run.ticket().await?).await,
            }
        };
        self.run_errand(errand, interrupt)
    }

    fn run_errand<T>(
        &self,
        errand: impl Future<Output = Result<T, Error>>,
        interrupt: &Interrupt,
    ) -> Result<T, Error> {
        self.runtime.block_on(async {
            tokio::select! {
                done = errand => done,
                () = interrupt.raised_for(ERRAND_LIMIT) => Err(Error::Stopped(UNANSWERED.into())),
            }
        })
    }

    fn work_on<T>(&self, id: RunId, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        self.runtime.block_on(async {
            let Some(local) = &self.local else { return work.await };
            tokio::select! {
                outcome = work => outcome,
                Err(error) = local.keep_file_current(id, &self.access) => Err(error),
            }
        })
    }
}
