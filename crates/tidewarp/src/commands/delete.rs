use std::ffi::{OsStr, OsString};
use std::path::Path;

use tidewarp_checkpoint::{Manifest, Outcome, RunId};
use tidewarp_client::{Error, Run};
use tidewarp_results::{Audit, Folder, State, Summary, hex};
use tidewarp_run::audit::lacking;
use tidewarp_run::distributed::{block_on, summarise};
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::progress::say;
use tidewarp_run::request::{Engine, FILES, Request, another_scenario};

use crate::Chain;
use crate::options::{AgentsOptions, run_in_url};

#[derive(clap::Args)]
pub struct Options {
    /// A run's id, its URL, or its results folder, which must hold all that was saved, and is itself left alone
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
            Ok((Run { agents: options.agents.reach(target)?, id }, target.and_then(folder_named)))
        };
        let runs = options.runs.iter().map(reach).collect::<anyhow::Result<Vec<_>>>()?;
        let mut tickets = Vec::new();
        for (run, folder) in &runs {
            tickets.push(run.ticket().await.map_err(from_client)?);
            if let Some(folder) = folder {
                check_nothing_is_lost(run, folder).await?;
            }
        }
        for ((run, _), ticket) in runs.iter().zip(&tickets) {
            run.delete(ticket).await.map_err(from_client)?;
            say(format_args!(
                "Run {} is deleted. Machines that are away will free its space when they return.",
                run.id
            ))?;
        }
        Ok(())
    })
}

fn folder_named(name: &OsStr) -> Option<Folder> {
    (!name.to_string_lossy().contains("://")).then(|| Folder::at(name))
}

/// Whoever names a run by its folder means to keep the results there.
async fn check_nothing_is_lost(run: &Run, folder: &Folder) -> anyhow::Result<()> {
    let (id, path, chain) = (run.id, folder.path(), folder.within(".."));
    let is_in_chain = Chain::is_in(&chain);
    let finished = folder.summary().ok().flatten().filter(|it| it.state == State::Finished);
    let offer = run.manifest().await;
    let scenario = offer.as_ref().ok().map(|manifest| hex(manifest.history().scenario));
    let lack = match offer {
        Ok(manifest) if manifest.outcome == Outcome::Running => {
            return Err(Exit::BadInput.because(format!("run {id} is running or queued; cancel it first")));
        }
        Ok(manifest) => match doubt_of(run, &manifest).await? {
            None => lack_by_manifest(folder, &manifest, finished.as_ref()),
            Some(doubt) => {
                finished.as_ref().map_or(Ok(Some(doubt)), |summary| lack_by_summary(folder, summary))
            }
        },
        Err(error) if run.is_deleted_by(&error) => return Ok(()),
        Err(Error::Stopped(reason) | Error::NotFound(reason)) => match &finished {
            Some(summary) => lack_by_summary(folder, summary),
            None => Ok(Some(format!("rows may be missing, and the cluster cannot list them ({reason})"))),
        },
        Err(error) => return Err(from_client(error)),
    };
    let lack = match lack {
        Ok(Some(lack)) => lack,
        Ok(None) if !holds_scenario(folder, scenario)? => {
            return Err(another_scenario(folder, Folder::REQUEST));
        }
        Ok(None) if is_in_chain && !Chain::has_finished_in(&chain)? => {
            "the chain of runs is unfinished".into()
        }
        Ok(None) => return Ok(()),
        Err(error) => format!("something cannot be checked ({error:#})"),
    };
    let parent = path.parent().filter(|it| Chain::is_in(&Folder::at(it)) && *it != Path::new(""));
    let resumable = if is_in_chain { parent.unwrap_or(chain.path()) } else { path };
    Err(Exit::BadInput.because(format!(
        "nothing is deleted, since in {} {lack}. Run `tidewarp resume {}` first, or give up what only the cluster has \
         with `tidewarp delete {id} --cluster URL`",
        path.display(),
        resumable.display()
    )))
}

/// Why a later checkpoint than this one may have been saved.
async fn doubt_of(run: &Run, manifest: &Manifest) -> anyhow::Result<Option<String>> {
    if manifest.outcome == Outcome::Finished {
        return Ok(None);
    }
    let unheard = run.agents.runs().await.map_err(from_client)?.unheard;
    Ok(unheard
        .map(|hosts| format!("rows may be missing that only {hosts} has, which has not been heard from")))
}

/// Reads every file, since afterwards there is no other copy to mend one from.
fn lack_by_manifest(
    folder: &Folder,
    manifest: &Manifest,
    finished: Option<&Summary>,
) -> anyhow::Result<Option<String>> {
    if let Some(name) = lacking(folder, &manifest.spec, Some(manifest))?.first() {
        return Ok(Some(format!("{name} is missing or damaged")));
    }
    // Readers would refuse the table, and `resume` needs the run to mend a stopped folder.
    if let Some(name) = folder.audit(manifest.spec.tables.iter().map(|table| &table.name))?.strays.first() {
        return Ok(Some(format!("{name} is not known to be the run's")));
    }
    let saved = summarise(manifest, folder, None)?;
    let results = |it: &Summary| (it.digest_of_all().to_owned(), it.digest.clone(), it.rows.clone());
    let totals = |it: &Summary| (it.event_digest.clone(), it.events_committed, it.model.clone());
    let has_totals =
        finished.is_some_and(|own| results(own) == results(&saved) && totals(own) == totals(&saved));
    Ok((manifest.outcome == Outcome::Finished && !has_totals)
        .then(|| "the run's totals are missing or changed".into()))
}

/// The cluster may have the only other copy. `offered` is the fingerprint of that.
fn holds_scenario(folder: &Folder, offered: Option<String>) -> anyhow::Result<bool> {
    let own = Some(Request::load(folder)?.fingerprint());
    let noted = folder.summary()?.and_then(|summary| summary.scenario_fingerprint);
    // A chain's run has inputs that the agents' scenario lacks, and earlier builds noted no fingerprint.
    let goes_by_checksum = noted.is_none() && Chain::is_in(&folder.within(".."));
    Ok(own == offered || own == noted || goes_by_checksum && folder.is_proved(FILES.as_ref())?)
}

/// The machines that have the manifest may come back, with all that the folder lacks.
fn lack_by_summary(folder: &Folder, summary: &Summary) -> anyhow::Result<Option<String>> {
    let Audit { absent, damaged, strays, unproved } = folder.audit(summary.rows.keys())?;
    if let Some(name) = [absent, damaged, strays, unproved].concat().first() {
        return Ok(Some(format!("no checksum shows that {name} is intact")));
    }
    for (table, &saved) in &summary.rows {
        let rows = folder.rows_of(table)?;
        if rows != saved {
            return Ok(Some(format!("{table} has {rows} rows, and not {saved}")));
        }
    }
    Ok(None)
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
