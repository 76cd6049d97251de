use std::time::Instant;

use tidewarp_checkpoint::RunId;
use tidewarp_client::{Error, Run};
use tidewarp_results::Folder;
use tidewarp_run::distributed::{Reminder, block_on, remind};
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::progress::say;
use tidewarp_run::request::{Engine, Request};

use crate::Chain;
use crate::options::{Doubt, FOLDER_INTERVAL, Place, Target};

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
        return say(Chain::cancel_in(&folder, &options.reason, options.target.access(), || {
            options.target.agents()
        })?);
    }
    loop {
        let outcome = block_on(options.target.ask(Doubt::Refuse, async |place| match place {
            Place::Agents(run) => cancel_run(&run, options).await.map(Some),
            Place::Folder(folder) => Ok(has_ended(&folder)?.then_some(Outcome::HadEnded(folder))),
            Place::Submitting(folder, run) => call_off(&folder, &run, options).await,
        }))?;
        let said = match outcome {
            Some(Outcome::Stopped(run)) => format!("Run {run} is no longer running. What it saved is kept."),
            Some(Outcome::HadEnded(folder)) => {
                let (engine, reason) = (Request::load(&folder)?.engine, &options.reason);
                let runs = Vec::from_iter(engine.job().map(|job| (job.run, Reminder::Cancel { reason })));
                remind(&engine, options.target.access(), &runs);
                "The run had already ended.".into()
            }
            None => {
                std::thread::sleep(FOLDER_INTERVAL);
                continue;
            }
        };
        return say(said + wait_for_command(options)?);
    }
}

enum Outcome {
    Stopped(RunId),
    /// Its folder says so, and no agent has been asked.
    HadEnded(Folder),
}

async fn cancel_run(run: &Run, options: &Options) -> anyhow::Result<Outcome> {
    match run.cancel(&options.reason).await {
        // Local agents were started by a command that came before this one, though its resumption may reach them later.
        Err(Error::Refused(_)) if has_own_agents(&options.target)? => run.cancel(&options.reason).await,
        answer => answer,
    }
    .map_err(from_client)?;
    Ok(Outcome::Stopped(run.id))
}

fn has_own_agents(target: &Target) -> anyhow::Result<bool> {
    let Some(folder) = target.folder() else { return Ok(false) };
    let engine = Request::load(&folder)?.engine;
    Ok(!matches!(engine, Engine::Cluster { .. }) && !target.names_another_run(&engine))
}

/// A cluster may keep a submission waiting for machines. A local one is soon saved, and is cancelled then.
async fn call_off(folder: &Folder, run: &Run, options: &Options) -> anyhow::Result<Option<Outcome>> {
    if !matches!(Request::load(folder)?.engine, Engine::Cluster { .. }) {
        return Ok(None);
    }
    match run.cancel(&options.reason).await {
        Ok(()) => Ok(Some(Outcome::Stopped(run.id))),
        // The submission has yet to arrive.
        Err(Error::NotFound(_)) => Ok(None),
        Err(failure) => Err(from_client(failure)),
    }
}

/// A local run has no agents just after it starts, when they are waited for, and just before it ends.
fn has_ended(folder: &Folder) -> anyhow::Result<bool> {
    // Those of a run in a chain are the chain's.
    let around = folder.within("..");
    let is_chained = Chain::is_in(&around) && around.is_in_use()?;
    let has_agents = Request::load(folder)?.engine.job().is_some() && !is_chained;
    let is_in_use = folder.is_in_use()?;
    if is_in_use && !has_agents && folder.summary()?.is_none() {
        return Err(Exit::BadInput.because("this run has no agents to ask; stop its command with Ctrl-C"));
    }
    Ok(!is_in_use)
}

/// The run's command goes on to copy what was saved. Gives what to add if its folder is not free in time.
fn wait_for_command(options: &Options) -> anyhow::Result<&'static str> {
    let target = &options.target;
    let (Some(folder), began) = (target.folder(), Instant::now()) else { return Ok("") };
    let engine = Request::load(&folder)?.engine;
    while !target.names_another_run(&engine) && folder.is_in_use()? {
        if began.elapsed() > target.patience() {
            return Ok(" A command is still at work on its folder.");
        }
        std::thread::sleep(FOLDER_INTERVAL);
        // It may be a `resume` that had yet to reach the agents, or have sent its submission again.
        block_on(target.ask(Doubt::Refuse, async |place| {
            if let Place::Submitting(folder, run) = place {
                call_off(&folder, &run, options).await?;
            } else if let Place::Agents(run) = place
                && folder.is_in_use()?
                && run.status().await.is_ok_and(|it| matches!(&*it.state, "running" | "queued"))
            {
                cancel_run(&run, options).await?;
            }
            Ok(())
        }))?;
    }
    Ok("")
}
