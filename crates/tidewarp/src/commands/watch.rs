use std::ffi::OsString;

use anyhow::Context;
use tidewarp_results::Folder;
use tidewarp_run::distributed::{block_on, live_page};
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::interrupt::Interrupt;
use tidewarp_run::request::Request;

use crate::Chain;
use crate::options::{AgentsOptions, run_in_url};

#[derive(clap::Args)]
pub struct Options {
    /// A results folder or a run's URL, or a study's folder or an agent's URL to follow whichever run is under way
    #[arg(value_name = "DIR|URL", required_unless_present = "cluster")]
    target: Option<OsString>,
    /// The port on 127.0.0.1, as for `ssh -L` [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn watch(options: &Options) -> anyhow::Result<()> {
    let run = match &options.target {
        Some(url) if url.to_string_lossy().contains("://") => run_in_url(&url.to_string_lossy())?,
        Some(folder) if Chain::is_in(&Folder::at(folder)) => None,
        Some(folder) => Request::load(&Folder::at(folder))?.engine.job().map(|job| job.run),
        None => None,
    };
    block_on(async {
        let agents = options.agents.reach(options.target.as_deref())?;
        // It proves the credentials, and learns of the other hosts.
        agents.agent().await.map_err(from_client)?;
        let (interrupt, port) = (Interrupt::watch()?, options.port.unwrap_or(0));
        let page =
            live_page::open(agents, run, port).await.with_context(|| format!("cannot listen on port {port}"));
        tokio::spawn(page.map_err(Exit::BadInput.mark())?);
        interrupt.raised().await;
        Ok(())
    })
}
