use tidewarp_results::Folder;

use crate::Chain;
use crate::distributed::block_on;
use crate::exit::{Exit, from_client};
use crate::options::{Doubt, FOLDER_INTERVAL, Place, Target};
use crate::progress::say;
use crate::request::Request;

#[derive(clap::Args)]
pub struct Options {
    /// What the run's summary and its followers are told
    #[arg(long, default_value = "cancelled")]
    reason: String,
    #[command(flatten)]
    target: Target,
}

pub fn cancel(options: &Options) -> anyhow::Result<()> {
    if let Some(folder) = options.target.chain() {
        return say(Chain::cancel_in(&folder, &options.reason, &options.target)?);
    }
    let said = block_on(options.target.ask(Doubt::Refuse, async |place| match place {
        Place::Agents(run) => {
            run.cancel(&options.reason).await.map_err(from_client)?;
            Ok(format!("Run {} is no longer running. What it saved is kept.", run.id))
        }
        Place::Folder(folder) => wait_for_end(&folder).await.map(|()| "The run had already ended.".into()),
    }))?;
    say(said)
}

/// A local run has no agents just after it starts, when they are waited for, and just before it ends.
async fn wait_for_end(folder: &Folder) -> anyhow::Result<()> {
    // Those of a run in a chain are the chain's.
    let around = folder.within("..");
    let is_chained = Chain::is_in(&around) && around.is_in_use()?;
    let has_agents = Request::load(folder)?.engine.job().is_some() && !is_chained;
    while folder.is_in_use()? && folder.summary()?.is_none() {
        if !has_agents {
            return Err(Exit::BadInput.because("this run has no agents to ask; stop its command with Ctrl-C"));
        }
        tokio::time::sleep(FOLDER_INTERVAL).await;
    }
    Ok(())
}
