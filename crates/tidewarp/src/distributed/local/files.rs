//! What a local run's agents keep in its folder.

use std::path::{Path, PathBuf};

use tidewarp_checkpoint::TOMBSTONES_FILE;
use tidewarp_results::{Error, Folder, Writer};

use crate::distributed::ClusterFile;

pub const MOST_AGENTS: u16 = 1000;
pub const MACHINES: &str = "machines";
pub const SHARED: &str = "local";
pub const REGISTER: &str = "local/register";
pub const CREDENTIALS: &str = "local/credentials";
pub const LOGS: &str = "local/logs";
/// All that an agent keeps in its data folder.
const SAVED: &str = "saved";
pub const NAMES: [&str; 3] = [MACHINES, SHARED, ClusterFile::NAME];

/// How many agents it takes to read every data folder that there is.
pub fn agents_with_data(folder: &Folder) -> Result<u32, Error> {
    Ok(data_folders(folder)?.iter().map(|&(number, _)| u32::from(number) + 1).max().unwrap_or(0))
}

/// Removes all that the agents saved, and keeps their logs and whatever the user has put there.
pub fn free(folder: &Writer) -> Result<(), Error> {
    if folder.owns(MACHINES)? {
        for (_, name) in data_folders(folder)? {
            let saved = name.join(SAVED);
            folder
                .list(&saved)?
                .iter()
                .filter(|it| is_an_agents(it))
                .try_for_each(|it| folder.remove_all(it))?;
            folder.remove_empty(saved)?;
            folder.remove_empty(name)?;
        }
        folder.remove_empty(MACHINES)?;
    }
    folder.remove_all(REGISTER)
}

/// Removes the logs too.
pub fn remove(folder: &Writer) -> Result<(), Error> {
    free(folder)?;
    if !folder.owns(SHARED)? {
        return Ok(());
    }
    let is_log = |name: &&PathBuf| name.extension().is_some_and(|extension| extension == "log");
    folder.list(LOGS)?.iter().filter(is_log).try_for_each(|log| folder.remove_all(log))?;
    folder.remove_all(CREDENTIALS)?;
    [LOGS, SHARED].iter().try_for_each(|name| folder.remove_empty(name))
}

/// Its files are named after a run, an epoch or a cluster, but for its drafts and its tombstones.
fn is_an_agents(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    let is_id = |word: &str| word.len() >= 16 && word.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_of_a_run = name.split_once('-').is_some_and(|(run, _)| is_id(run));
    let is_of_a_cluster = name.rsplit_once('-').is_some_and(|(_, cluster)| is_id(cluster));
    is_of_a_run
        || is_of_a_cluster
        || name.ends_with(".epoch")
        || name.ends_with(".draft")
        || name == TOMBSTONES_FILE
}

fn data_folders(folder: &Folder) -> Result<Vec<(u16, PathBuf)>, Error> {
    let number = |name: &Path| name.file_name()?.to_str()?.parse().ok().filter(|&it| it < MOST_AGENTS);
    Ok(folder.list(MACHINES)?.into_iter().filter_map(|name| Some((number(&name)?, name))).collect())
}
