use std::ffi::OsString;
use std::time::Duration;

use anyhow::anyhow;
use tidewarp_client::{RunList, RunStatus};
use tidewarp_run::distributed::block_on;
use tidewarp_run::exit::from_client;
use tidewarp_run::progress::say;

use crate::options::{AgentsOptions, again_if_agents_end, why_incomplete};

/// The list does not wait long for a coordinator, which it does not need.
const FOREIGN_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Options {
    /// A results folder of the cluster's, or an agent's URL
    #[arg(value_name = "DIR|URL", required_unless_present = "cluster")]
    target: Option<OsString>,
    /// Prints JSON, as `GET /runs` gives it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn runs(options: &Options) -> anyhow::Result<()> {
    let target = options.target.as_deref();
    let ask = async || {
        let agents = options.agents.reach(target)?;
        let list = agents.runs().await.map_err(from_client)?;
        Ok((list, agents.foreign_runs(FOREIGN_PATIENCE).await.unwrap_or_default()))
    };
    let (RunList { runs, unheard }, foreign) = block_on(again_if_agents_end(target, ask))?;
    if options.json {
        say(serde_json::to_string_pretty(&runs)?)?;
    } else if runs.is_empty() && unheard.is_none() {
        say("The cluster has no runs.")?;
    } else {
        for RunStatus { run, state, reason, catching_up, .. } in runs {
            let note = reason.unwrap_or_else(|| if catching_up { "catching up" } else { "" }.into());
            say(format!("{run}  {state:8}  {note}").trim_end())?;
        }
    }
    super::adopt::advice(&foreign).into_iter().for_each(tidewarp_run::progress::note);
    unheard.map_or(Ok(()), |hosts| Err(anyhow!(why_incomplete(&hosts))))
}
