//! What a local run's agents keep in its folder.

use std::path::{Path, PathBuf};

use tidewarp_results::{Error, Folder, Writer};

use crate::distributed::ClusterFile;

pub const MOST_AGENTS: u16 = 1000;
pub const MACHINES: &str = "machines";
pub const SHARED: &str = "local";
pub const REGISTER: &str = "local/register";
pub const NAMES: [&str; 3] = [MACHINES, SHARED, ClusterFile::NAME];

/// How many agents it takes to read every data folder that there is.
pub fn agents_with_data(folder: &Folder) -> Result<u32, Error> {
    Ok(data_folders(folder)?.iter().map(|&(number, _)| u32::from(number) + 1).max().unwrap_or(0))
}

/// Removes all that the agents saved, and keeps their logs.
pub fn free(folder: &Writer) -> Result<(), Error> {
    if folder.owns(MACHINES)? {
        data_folders(folder)?.iter().try_for_each(|(_, name)| folder.remove_all(name))?;
        folder.remove_empty(MACHINES)?;
    }
    folder.remove_all(REGISTER)
}

/// Removes the logs too.
pub fn remove(folder: &Writer) -> Result<(), Error> {
    free(folder)?;
    folder.remove_all(SHARED)
}

fn data_folders(folder: &Folder) -> Result<Vec<(u16, PathBuf)>, Error> {
    let number = |name: &Path| name.file_name()?.to_str()?.parse().ok().filter(|&it| it < MOST_AGENTS);
    Ok(folder.list(MACHINES)?.into_iter().filter_map(|name| Some((number(&name)?, name))).collect())
}
