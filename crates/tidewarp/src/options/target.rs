//! Which run `status`, `follow` and `cancel` mean.

use tidewarp_checkpoint::RunId;
use tidewarp_client::{Agents, Run};
use tidewarp_results::Folder;

use super::Access;
use crate::distributed::ClusterFile;
use crate::exit::{Exit, from_client};
use crate::request::{Engine, Request};

#[derive(clap::Args)]
pub struct Target {
    /// A results folder, a run's URL, or an agent's URL for the cluster's latest run
    #[arg(value_name = "DIR|URL", required_unless_present = "cluster")]
    target: Option<String>,
    /// The run, if it is not the cluster's latest
    #[arg(long, value_name = "ID")]
    run: Option<RunId>,
    /// For the http:// URL of a local run: the token in its cluster.json
    #[arg(long, env = "TIDEWARP_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[command(flatten)]
    access: Access,
}

pub enum Place {
    /// A run that agents know of.
    Agents(Run),
    /// A folder with no agents to ask: its run is sequential, or has ended.
    Folder(Folder),
}

impl Target {
    pub async fn find(&self) -> anyhow::Result<Place> {
        match self.folder() {
            Some(folder) => self.find_through(folder),
            None => self.find_by_url().await.map(Place::Agents),
        }
    }

    pub fn folder(&self) -> Option<Folder> {
        self.target.as_ref().filter(|target| !target.contains("://")).map(Folder::at)
    }

    fn find_through(&self, folder: Folder) -> anyhow::Result<Place> {
        let (agents, job) = match Request::load(&folder)?.engine {
            Engine::Cluster { urls, credentials, job } if !is_finished(&folder)? => {
                let urls = [self.access.cluster.clone(), urls].concat();
                (self.access.cluster_agents(&urls, &self.access.credentials(Some(&credentials))?)?, job)
            }
            Engine::Local { job, .. } if folder.is_in_use()? => match ClusterFile::read(&folder)? {
                Some(file) => (self.access.local_agents(&file.run_urls(), &file.token)?, job),
                None => return Ok(Place::Folder(folder)),
            },
            _ => return Ok(Place::Folder(folder)),
        };
        Ok(Place::Agents(Run { agents, id: job.run }))
    }

    async fn find_by_url(&self) -> anyhow::Result<Run> {
        let named = self.target.iter().flat_map(|target| target.split(',')).map(String::from);
        let urls: Vec<String> = named.chain(self.access.cluster.clone()).collect();
        let agents = if urls.iter().any(|url| url.starts_with("http://")) {
            let refusal = || {
                Exit::BadInput.because("an http:// URL is a local run's, and needs --token or TIDEWARP_TOKEN")
            };
            self.access.local_agents(&urls, self.token.as_ref().ok_or_else(refusal)?)?
        } else {
            self.access.cluster_agents(&urls, &self.access.credentials(None)?)?
        };
        let in_url = urls.iter().find_map(|url| Some(url.split_once("/runs/")?.1.trim_end_matches('/')));
        let id = match (self.run, in_url) {
            (Some(id), _) => id,
            (None, Some(id)) => {
                id.parse().map_err(|_| Exit::BadInput.because(format!("`{id}` is not a run's id")))?
            }
            (None, None) => latest_run(&agents).await?,
        };
        Ok(Run { agents, id })
    }
}

fn is_finished(folder: &Folder) -> anyhow::Result<bool> {
    Ok(folder.summary()?.is_some_and(|summary| summary.state == tidewarp_results::State::Finished))
}

async fn latest_run(agents: &Agents) -> anyhow::Result<RunId> {
    let runs = agents.runs().await.map_err(from_client)?;
    let latest = runs.iter().find(|run| run.state == "running").or(runs.last());
    Ok(latest
        .ok_or_else(|| Exit::BadInput.because("the cluster is up, and has had no run yet"))?
        .run
        .parse()?)
}
