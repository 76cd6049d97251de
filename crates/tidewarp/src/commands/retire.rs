use std::io::{IsTerminal, stderr, stdin};

use tidewarp_client::{ClusterStatus, Health};
use tidewarp_run::distributed::block_on;
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::progress::{note, say};

use crate::options::AgentsOptions;

#[derive(clap::Args)]
pub struct Options {
    /// The machines, which must be switched off. One that comes back all the same is an ordinary machine again
    #[arg(value_name = "HOST[:PORT]", required_unless_present = "all_down", value_delimiter = ',')]
    machines: Vec<String>,
    /// Every machine that `tidewarp cluster` shows as down
    #[arg(long, conflicts_with = "machines")]
    all_down: bool,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn retire(options: &Options) -> anyhow::Result<()> {
    let agents = options.agents.reach(None)?;
    block_on(async {
        let machines = match options.all_down {
            true => down(agents.status().await.map_err(from_client)?),
            false => options.machines.clone(),
        };
        if machines.is_empty() {
            return say("No machine is down.");
        }
        confirm_dead(&machines)?;
        agents.retire(&machines).await.map_err(from_client)?;
        machines.iter().try_for_each(|machine| say(format!("{machine} is retired.")))
    })
}

/// A listed host is awaited after each power cut, even if it has been retired before.
fn down(status: ClusterStatus) -> Vec<String> {
    let is_awaited = |machine| status.awaited.iter().any(|it| it.machine == machine);
    let down = status.machines.iter().filter(|it| match it.health {
        Health::Retired => is_awaited(it.address.clone()),
        health => health == Health::Down,
    });
    down.map(|it| it.address.to_string()).collect()
}

/// Hosts that answer are refused later, but only the operator can tell one that is off from one that is cut off.
pub fn confirm_dead(hosts: &[String]) -> anyhow::Result<()> {
    if hosts.is_empty() || !stdin().is_terminal() || !stderr().is_terminal() {
        return Ok(());
    }
    note(format_args!(
        "If these machines are only cut off, the cluster will split in two: {}\nAre they switched off? [y/N]",
        hosts.join(", ")
    ));
    match &*stdin().lines().next().transpose()?.unwrap_or_default().trim().to_lowercase() {
        "y" | "yes" => Ok(()),
        _ => Err(Exit::BadInput.because("no machine was declared dead")),
    }
}
