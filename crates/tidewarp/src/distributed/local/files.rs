//! What a local run's agents keep in its folder.

use std::path::{Path, PathBuf};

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

/// Removes all that the agents saved, and keeps their logs and whatever the user has put beside it.
pub fn free(folder: &Writer) -> Result<(), Error> {
    if folder.owns(MACHINES)? {
        for (_, name) in data_folders(folder)? {
            folder.remove_all(name.join(SAVED))?;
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

fn data_folders(folder: &Folder) -> Result<Vec<(u16, PathBuf)>, Error> {
    let number = |name: &Path| name.file_name()?.to_str()?.parse().ok().filter(|&it| it < MOST_AGENTS);
    Ok(folder.list(MACHINES)?.into_iter().filter_map(|name| Some((number(&name)?, name))).collect())
}
