//! Which agents a command is to ask, and which run `status`, `follow` and `cancel` mean.

use std::ffi::{OsStr, OsString};
use std::time::Duration;

use tidewarp_checkpoint::{Manifest, Outcome, RunId};
use tidewarp_client::{Agents, Error, Run, RunList};
use tidewarp_results::Folder;
use tidewarp_run::distributed::{ClusterFile, LocalCluster};
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::progress::note;
use tidewarp_run::request::{Engine, Request};
use tokio::time::sleep;

use super::{Access, FOLDER_INTERVAL};
use crate::Chain;

#[derive(clap::Args)]
pub struct Target {
    /// A results folder, a run's URL, or an agent's URL for the cluster's latest run
    #[arg(value_name = "DIR|URL", required_unless_present = "cluster")]
    target: Option<OsString>,
    /// The run, if it is not the cluster's latest
    #[arg(long, value_name = "ID")]
    run: Option<RunId>,
    #[command(flatten)]
    agents: AgentsOptions,
}

#[derive(clap::Args)]
pub struct AgentsOptions {
    /// For the http:// URL of a local run: the token in its cluster.json
    #[arg(long, env = "TIDEWARP_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[command(flatten)]
    access: Access,
}

impl AgentsOptions {
    /// The agents named by a folder or by URLs, with any named by `--cluster`.
    pub fn reach(&self, target: Option<&OsStr>) -> anyhow::Result<Agents> {
        if let Some((path, folder)) = target.map(OsStr::display).zip(folder_in(target)) {
            let request =
                if Chain::is_in(&folder) { Chain::request_of(&folder) } else { Request::load(&folder) };
            let agents = self.of_folder(&folder, &request?.engine)?;
            return agents.ok_or_else(|| Exit::BadInput.because(format!("{path} has no agents to ask")));
        }
        let urls = self.urls(target);
        if urls.is_empty() {
            Err(Exit::BadInput.because("give --cluster URL"))
        } else if urls.iter().any(|url| url.starts_with("http://")) {
            let refusal = || {
                Exit::BadInput.because("an http:// URL is a local run's, and needs --token or TIDEWARP_TOKEN")
            };
            self.access.local_agents(&urls, self.token.as_ref().ok_or_else(refusal)?)
        } else {
            self.access.cluster_agents(&urls, &self.access.credentials(None)?)
        }
    }

    /// The agent of one machine, named as `HOST[:PORT]` or by its URL.
    pub fn reach_only(&self, machine: &str) -> anyhow::Result<Agents> {
        if !self.access.cluster.is_empty() {
            return Err(Exit::BadInput.because("--cluster: only the machines' own agents are asked"));
        }
        let url = if machine.contains("://") { machine.into() } else { format!("https://{machine}") };
        self.reach(Some(url.as_ref())).map(Agents::only_these)
    }

    fn urls(&self, target: Option<&OsStr>) -> Vec<String> {
        let named =
            target.and_then(OsStr::to_str).into_iter().flat_map(|target| target.split(',')).map(String::from);
        named.chain(self.access.cluster.clone()).collect()
    }

    fn of_folder(&self, folder: &Folder, engine: &Engine) -> anyhow::Result<Option<Agents>> {
        match engine {
            Engine::Cluster { urls, known, credentials, .. } => {
                let urls = [&self.access.cluster[..], urls].concat();
                self.access
                    .recorded_agents(&urls, known.as_ref(), &self.access.credentials(Some(credentials))?)
                    .map(Some)
            }
            _ if !self.access.cluster.is_empty() => {
                Err(Exit::BadInput.because("--cluster: this folder's run is not on a cluster"))
            }
            Engine::Local { .. } if folder.is_in_use()? => LocalCluster::agents_in(folder, &self.access),
            _ => Ok(None),
        }
    }
}

pub enum Place {
    /// A run that agents know of.
    Agents(Run),
    /// A folder with no agents to ask: its run is sequential, or has ended.
    Folder(Folder),
    /// A folder whose command is at work, and has yet to make its run known to the agents.
    Submitting(Folder, Run),
}

/// What to do if no run is named, and the cluster may have several that could be meant.
#[derive(Clone, Copy)]
pub enum Doubt {
    Tell,
    Refuse,
}

impl Target {
    /// Does something with the run. A local run's agents end with it, and then it is done again with the folder.
    pub async fn ask<T>(
        &self,
        doubt: Doubt,
        work: impl AsyncFn(Place) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        again_if_agents_end(self.target.as_deref(), async || work(self.find(doubt).await?).await).await
    }

    /// Whether `--run` names another run than the folder's own.
    pub fn names_another_run(&self, engine: &Engine) -> bool {
        self.run.is_some_and(|run| engine.job().is_none_or(|job| job.run != run))
    }

    pub async fn find(&self, doubt: Doubt) -> anyhow::Result<Place> {
        match self.folder() {
            Some(folder) => self.find_through(folder).await,
            None => self.find_by_url(doubt).await.map(Place::Agents),
        }
    }

    /// Whether `--cluster` is given.
    pub fn names_a_cluster(&self) -> bool {
        !self.agents.access.cluster.is_empty()
    }

    /// The target's folder, if its cluster would be asked about its run and there are no credentials for that, and why not.
    pub fn folder_without_credentials(&self) -> anyhow::Result<Option<(Folder, String)>> {
        let Some(folder) = self.folder() else { return Ok(None) };
        let lack = match &Request::load(&folder)?.engine {
            engine @ Engine::Cluster { credentials, .. }
                if !self.names_another_run(engine) && !is_finished(&folder)? =>
            {
                self.agents.access.lack_of_credentials(credentials)
            }
            _ => None,
        };
        Ok(lack.map(|lack| (folder, format!("the cluster cannot be asked without its credentials: {lack}"))))
    }

    /// The target's folder, if its run is this one and no command is at work on it.
    pub fn idle_folder_of(&self, run: &Run) -> anyhow::Result<Option<Folder>> {
        let Some(folder) = self.folder() else { return Ok(None) };
        let is_its = Request::load(&folder)?.engine.job().is_some_and(|job| job.run == run.id);
        Ok((is_its && !folder.is_in_use()?).then_some(folder))
    }

    pub fn folder(&self) -> Option<Folder> {
        folder_in(self.target.as_deref())
    }

    /// The target, if it is the folder of a chain of runs and no one run is named.
    pub fn chain(&self) -> Option<Folder> {
        self.folder().filter(|folder| self.run.is_none() && crate::Chain::is_in(folder))
    }

    pub fn agents(&self) -> anyhow::Result<Agents> {
        self.agents.reach(self.target.as_deref())
    }

    pub fn access(&self) -> &Access {
        &self.agents.access
    }

    /// What `--wait` gives.
    pub fn patience(&self) -> Duration {
        self.agents.access.wait
    }

    async fn find_through(&self, folder: Folder) -> anyhow::Result<Place> {
        let engine = Request::load(&folder)?.engine;
        if let Some(id) = self.run.filter(|_| self.names_another_run(&engine)) {
            return Ok(Place::Agents(Run { agents: self.agents.reach(self.target.as_deref())?, id }));
        }
        if matches!(engine, Engine::Cluster { .. }) && is_finished(&folder)? {
            return Ok(Place::Folder(folder));
        }
        let Some((agents, job)) = self.agents.of_folder(&folder, &engine)?.zip(engine.job()) else {
            return Ok(Place::Folder(folder));
        };
        let run = Run { agents, id: job.run };
        if folder.is_in_use()? {
            match run.status().await {
                Err(Error::NotFound(_)) => return Ok(Place::Submitting(folder, run)),
                Err(silence @ Error::Unanswered(_)) if folder.is_in_use()? => {
                    return Err(from_client(silence));
                }
                _ => {}
            }
        }
        Ok(Place::Agents(run))
    }

    async fn find_by_url(&self, doubt: Doubt) -> anyhow::Result<Run> {
        let (agents, urls) =
            (self.agents.reach(self.target.as_deref())?, self.agents.urls(self.target.as_deref()));
        let in_urls = urls.iter().filter_map(|url| run_in_url(url).transpose());
        let mut named = in_urls.chain(self.run.map(Ok)).collect::<anyhow::Result<Vec<_>>>()?;
        named.dedup();
        let id = match named[..] {
            [] => likeliest_run(&agents, doubt).await?,
            [id] => id,
            [one, other, ..] => {
                return Err(Exit::BadInput.because(format!("both run {one} and run {other} are named")));
            }
        };
        Ok(Run { agents, id })
    }
}

/// Whether a folder has more of a run than its cluster will offer, which has answered thus for the run's manifest.
pub fn folder_knows_more(folder: &Folder, offer: Result<&Manifest, &Error>) -> anyhow::Result<bool> {
    let why = match offer {
        Ok(manifest) if matches!(manifest.outcome, Outcome::Stopped { .. }) => {
            let offered: u64 = manifest.digests().into_iter().map(|digest| digest.rows).sum();
            if offered >= folder.rows_held(&manifest.spec)? {
                return Ok(false);
            }
            "the cluster now offers fewer rows"
        }
        Err(Error::NotFound(why)) => why,
        _ => return Ok(false),
    };
    note(format_args!("Going by the folder, since {why}."));
    Ok(true)
}

/// Starts the work again if the target is the folder of a local run, and its agents end meanwhile.
pub async fn again_if_agents_end<T>(
    target: Option<&OsStr>,
    work: impl AsyncFn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    // Each command draws another token.
    let local_agents = || {
        let folder = folder_in(target).filter(|folder| folder.is_in_use().unwrap_or(false))?;
        Some(ClusterFile::read(&folder).ok()??.token)
    };
    loop {
        let agents = local_agents();
        let have_gone = async {
            while local_agents() == agents {
                sleep(FOLDER_INTERVAL).await;
            }
        };
        tokio::select! {
            done = work() => {
                if done.is_ok() || local_agents() == agents {
                    return done;
                }
            }
            () = have_gone => {}
        }
    }
}

fn folder_in(target: Option<&OsStr>) -> Option<Folder> {
    target.filter(|target| !target.to_str().is_some_and(|text| text.contains("://"))).map(Folder::at)
}

pub fn run_in_url(url: &str) -> anyhow::Result<Option<RunId>> {
    let Some((_, id)) = url.split_once("/runs/") else { return Ok(None) };
    let id = id.trim_end_matches('/');
    id.parse().map(Some).map_err(|_| Exit::BadInput.because(format!("`{id}` is not a run's id")))
}

fn is_finished(folder: &Folder) -> anyhow::Result<bool> {
    Ok(folder.summary()?.is_some_and(|summary| summary.state == tidewarp_results::State::Finished))
}

pub fn why_incomplete(unheard: &str) -> String {
    format!(
        "the list of runs may leave some out, and show some that were deleted, because {unheard} has not been heard from \
         since the cluster's record was made anew. Start its agent, or if it is gone for good, say so with `tidewarp retire`"
    )
}

/// The oldest run that is running or queued, or else the newest.
async fn likeliest_run(agents: &Agents, doubt: Doubt) -> anyhow::Result<RunId> {
    let RunList { runs, unheard } = agents.runs().await.map_err(from_client)?;
    let unfinished = runs.iter().filter(|run| matches!(&*run.state, "running" | "queued"));
    let unfinished: Vec<_> = unfinished.map(|run| &*run.run).collect();
    let in_state = |state| runs.iter().find(|run| run.state == state);
    let under_way = in_state("running").or(in_state("queued"));
    let likeliest = under_way.or(runs.last()).map(|run| run.run.parse::<RunId>()).transpose()?;
    let reason = match unheard {
        Some(hosts) => Some(why_incomplete(&hosts)),
        None => (unfinished.len() > 1).then(|| format!("runs {} are all unfinished", unfinished.join(", "))),
    };
    match (likeliest, reason, doubt) {
        (None, None, _) => Err(Exit::BadInput.because("the cluster is up, and has had no run yet")),
        (Some(run), None, _) => Ok(run),
        (Some(run), Some(reason), Doubt::Tell) => {
            note(format_args!("Taking run {run}, though {reason}. Choose another with --run ID."));
            Ok(run)
        }
        (_, Some(reason), _) => Err(Exit::BadInput.because(format!("name the run with --run ID: {reason}"))),
    }
}
