//! What a local run's agents keep in its folder.

use std::path::{Path, PathBuf};

use tidewarp_checkpoint::{PieceStore, Tombstone, is_segment_name, is_stores_name, run_of};
use tidewarp_node::RealDisk;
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

/// Comes before agents start, since they replace their files unread. What may be a damaged piece, manifest or catalog
/// is left for them to mend.
pub fn make_way_for_agents(folder: &Writer) -> Result<(), Error> {
    set_aside_namesakes(folder, |name| {
        Tombstone::parse(name).is_some() || run_of(name).is_none() && !is_segment_name(name)
    })
}

fn set_aside_namesakes(folder: &Writer, is_at_risk: impl Fn(&str) -> bool) -> Result<(), Error> {
    for (_, data) in data_folders(folder)?.iter().filter(|it| folder.place(&it.1).join(SAVED).is_dir()) {
        let disk = RealDisk::inside(folder.place(data));
        // A disk that cannot be listed is its agent's to report.
        for file in folder.list(data.join(SAVED)).unwrap_or_default() {
            let name = name_of(&file);
            if is_at_risk(name)
                && folder.place(&file).is_file()
                && PieceStore(&disk).is_namesake(name).unwrap_or(true)
            {
                folder.set_aside(&file)?;
            }
        }
    }
    Ok(())
}

/// Removes all that the agents saved, and keeps their logs and whatever the user has put there.
pub fn free(folder: &Writer) -> Result<(), Error> {
    if folder.owns(MACHINES)? {
        set_aside_namesakes(folder, |_| true)?;
        for (_, name) in data_folders(folder)? {
            remove_files(folder, &name.join(SAVED), is_stores_name)?;
            folder.remove_empty(name)?;
        }
        folder.remove_empty(MACHINES)?;
    }
    if folder.owns(SHARED)? { free_register(folder) } else { Ok(()) }
}

fn free_register(folder: &Writer) -> Result<(), Error> {
    let is_hex = |word: &str| u64::from_str_radix(word, 16).is_ok_and(|number| format!("{number:x}") == word);
    let is_draft = |name: &str| name.strip_prefix("draft.").is_some_and(is_hex);
    let is_spare = |name: &str| matches!(name.as_bytes(), [b'0'..=b'7']) || is_draft(name);
    let is_version = |name: &str| {
        let version = name.strip_prefix("current.").or(name.strip_prefix("value."));
        version.is_some_and(|version| version.split('-').map(is_hex).eq([true; 3]))
    };
    for inner in folder.list(REGISTER)? {
        match name_of(&inner) {
            "record" => {
                remove_files(folder, &inner, is_version)?;
                // What is left is set aside, since a register is made anew only where this folder is absent.
                folder.remove(&inner)?;
            }
            "spares" => remove_files(folder, &inner, is_spare)?,
            name if is_draft(name) => remove_files(folder, &inner, is_version)?,
            _ => {}
        }
    }
    folder.remove_empty(REGISTER)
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

/// Removes a folder's plain files that have such names, and then the folder, if it is empty.
fn remove_files(folder: &Writer, inner: &Path, is_own: impl Fn(&str) -> bool) -> Result<(), Error> {
    let kind = |name: &Path| folder.place(name).symlink_metadata().map(|found| found.file_type());
    if !kind(inner).is_ok_and(|kind| kind.is_dir()) {
        return Ok(());
    }
    for file in folder.list(inner)? {
        if is_own(name_of(&file)) && kind(&file).is_ok_and(|kind| kind.is_file()) {
            folder.remove_all(file)?;
        }
    }
    folder.remove_empty(inner)
}

fn name_of(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

fn data_folders(folder: &Folder) -> Result<Vec<(u16, PathBuf)>, Error> {
    let number = |name: &Path| name.file_name()?.to_str()?.parse().ok().filter(|&it| it < MOST_AGENTS);
    Ok(folder.list(MACHINES)?.into_iter().filter_map(|name| Some((number(&name)?, name))).collect())
}
