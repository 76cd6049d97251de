use std::ffi::{OsStr, OsString};
use std::path::Path;

use tidewarp_checkpoint::RunId;
use tidewarp_client::Run;
use tidewarp_results::Folder;

use crate::distributed::block_on;
use crate::exit::{Exit, from_client};
use crate::options::{AgentsOptions, run_in_url};
use crate::progress::say;
use crate::request::{Engine, Request};

#[derive(clap::Args)]
pub struct Options {
    /// A run's id, its URL, or its results folder, which is itself left alone
    #[arg(value_name = "RUN", required = true)]
    runs: Vec<OsString>,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn delete(options: &Options) -> anyhow::Result<()> {
    block_on(async {
        // Every name is made out before any run is deleted.
        let reach = |name: &OsString| {
            let (id, target) = match id_in(name)? {
                Some(id) => (id, None),
                None => (run_named_by(name)?, Some(name.as_os_str())),
            };
            Ok(Run { agents: options.agents.reach(target)?, id })
        };
        for run in options.runs.iter().map(reach).collect::<anyhow::Result<Vec<_>>>()? {
            run.delete().await.map_err(from_client)?;
            say(format_args!(
                "Run {} is deleted. Machines that are away will free its space when they return.",
                run.id
            ))?;
        }
        Ok(())
    })
}

/// A folder's name, such as a date, may look like an id.
fn id_in(path: &OsStr) -> anyhow::Result<Option<RunId>> {
    let name = path.to_string_lossy();
    let Ok(id) = name.parse::<RunId>() else { return Ok(None) };
    if !Path::new(path).is_dir() {
        return Ok(Some(id));
    }
    if id.to_string() == name && run_named_by(path).ok() != Some(id) {
        return Err(Exit::BadInput.because(format!(
            "{name} is a run's id, and also a folder that does not hold that run; write ./{name} for the folder, or the run's URL"
        )));
    }
    Ok(None)
}

/// Unlike other commands, this one never takes an agent's URL for the cluster's latest run.
fn run_named_by(path: &OsStr) -> anyhow::Result<RunId> {
    let name = path.to_string_lossy();
    if name.contains("://") {
        return run_in_url(&name)?.ok_or_else(|| Exit::BadInput.because(format!("`{name}` names no run")));
    }
    match Request::load(&Folder::at(path))?.engine {
        Engine::Cluster { job, .. } => Ok(job.run),
        _ => Err(Exit::BadInput
            .because(format!("{name} was not run on a cluster; removing the folder frees all its space"))),
    }
}
