use std::ffi::{OsStr, OsString};
use std::path::Path;

use tidewarp_checkpoint::{Manifest, Outcome, PieceKind, RunId};
use tidewarp_client::{Error, Run};
use tidewarp_results::{Folder, State, part_name};
use tidewarp_rows::{RowDigest, read_words};

use crate::Chain;
use crate::distributed::block_on;
use crate::exit::{Exit, from_client};
use crate::options::{AgentsOptions, run_in_url};
use crate::progress::say;
use crate::request::{Engine, Request};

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
        for (run, folder) in &runs {
            if let Some(folder) = folder {
                check_nothing_is_lost(run, folder).await?;
            }
        }
        for (run, _) in runs {
            run.delete().await.map_err(from_client)?;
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
    let is_finished = folder.summary().is_ok_and(|it| it.is_some_and(|it| it.state == State::Finished));
    let lack = match run.manifest().await {
        Ok(manifest) if manifest.outcome == Outcome::Running => {
            return Err(Exit::BadInput.because(format!("run {id} is running or queued; cancel it first")));
        }
        Ok(manifest) => match first_lacking_file(&manifest, folder) {
            Some(name) => format!("{name} is missing or damaged"),
            None if manifest.outcome == Outcome::Finished && !is_finished => {
                "the run's totals are missing".into()
            }
            None if is_in_chain && !Chain::has_finished_in(&chain)? => {
                "the chain of runs is unfinished".into()
            }
            None => return Ok(()),
        },
        Err(Error::Stopped(reason)) if !is_finished => {
            format!("rows may be missing, and the cluster cannot list them ({reason})")
        }
        Err(Error::Stopped(_) | Error::NotFound(_)) => return Ok(()),
        Err(error) => return Err(from_client(error)),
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

/// Reads every file, since afterwards there is no other copy to mend one from.
fn first_lacking_file(manifest: &Manifest, folder: &Folder) -> Option<String> {
    manifest.spec.tables.iter().enumerate().find_map(|(number, table)| {
        manifest.parts_and_tail(number).enumerate().find_map(|(index, part)| {
            let mut name = format!("{}/{}", table.name, part_name(index));
            if part.piece.id.kind != PieceKind::Part && !folder.place(&name).exists() {
                name = format!("{}/{}", table.name, Folder::TAIL);
            }
            // A folder that is further on than its cluster has a tail's rows at the start of a longer file.
            let begins_with_its_rows = |bytes: Vec<u8>| {
                let words = read_words(table, bytes.into()).ok()?;
                let first = words.get(..part.digest.rows as usize * table.width())?;
                Some(RowDigest::of_rows(table.width(), first) == part.digest)
            };
            let is_right =
                |bytes: Vec<u8>| part.piece.id.matches(&bytes) || begins_with_its_rows(bytes) == Some(true);
            (!folder.read(&name).is_ok_and(|file| file.is_some_and(is_right))).then_some(name)
        })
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
