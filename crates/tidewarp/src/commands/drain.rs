use futures_util::future::join_all;
use tidewarp_client::Agents;
use tidewarp_run::distributed::block_on;
use tidewarp_run::exit::from_client;
use tidewarp_run::progress::{note, say};

use crate::options::AgentsOptions;

#[derive(clap::Args)]
pub struct Options {
    /// The machines. Those that are named together leave each run at the same cut
    #[arg(value_name = "HOST[:PORT]", required = true, value_delimiter = ',')]
    machines: Vec<String>,
    /// Ends the drain, so that the machines are used again. So does a restart of their agents
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn drain(options: &Options) -> anyhow::Result<()> {
    let order = async |(machine, agent): (&String, &Agents)| {
        if options.undo {
            agent.undrain().await.map_err(from_client)?;
            say(format!("{machine} is in use again."))
        } else {
            agent.drain().await.map_err(from_client)?;
            say(format!("{machine} is drained, and can be switched off."))
        }
    };
    block_on(async {
        let agents = options.machines.iter().map(|machine| options.agents.reach_only(machine));
        let agents = agents.collect::<anyhow::Result<Vec<_>>>()?;
        let results = join_all(options.machines.iter().zip(&agents).map(order)).await;
        let mut errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        let last = errors.pop();
        errors.iter().for_each(|error| note(format_args!("error: {error:#}")));
        last.map_or(Ok(()), Err)
    })
}
