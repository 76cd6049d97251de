use tidewarp_checkpoint::RunId;
use tidewarp_client::Run;
use tidewarp_results::Folder;

use crate::distributed::block_on;
use crate::exit::{Exit, from_client};
use crate::options::{AgentsOptions, run_in_url};
use crate::request::{Engine, Request};

#[derive(clap::Args)]
pub struct Options {
    /// A run's id, its URL, or its results folder, which is itself left alone
    #[arg(value_name = "RUN", required = true)]
    runs: Vec<String>,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn delete(options: &Options) -> anyhow::Result<()> {
    block_on(async {
        for name in &options.runs {
            let (id, target) = match name.parse() {
                Ok(id) => (id, None),
                Err(_) => (run_named_by(name)?, Some(name.as_str())),
            };
            Run { agents: options.agents.reach(target)?, id }.delete().await.map_err(from_client)?;
            println!("Run {id} is deleted. Machines that are away will free its space when they return.");
        }
        Ok(())
    })
}

/// Unlike other commands, this one never takes an agent's URL for the cluster's latest run.
fn run_named_by(name: &str) -> anyhow::Result<RunId> {
    if name.contains("://") {
        return run_in_url(name)?.ok_or_else(|| Exit::BadInput.because(format!("`{name}` names no run")));
    }
    match Request::load(&Folder::at(name))?.engine {
        Engine::Cluster { job, .. } => Ok(job.run),
        _ => Err(Exit::BadInput
            .because(format!("{name} was not run on a cluster; removing the folder frees all its space"))),
    }
}
