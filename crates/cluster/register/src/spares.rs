//! Room that the record in a folder keeps for itself, so that a run can still record that the disk is full.
//!
//! A spare is a file whose blocks are already allotted. It is renamed and overwritten, never shortened, so its value is
//! followed by padding and then by the value's length. When that value is superseded, it becomes a spare again.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use tidewarp_process::Place;

/// A writer that is killed in the middle of a swap takes one with it.
const COUNT: usize = 8;
const BYTES: usize = 64 << 10;

fn paths(folder: &Path) -> impl Iterator<Item = PathBuf> {
    (0..COUNT).map(move |number| folder.join(number.to_string()))
}

/// Makes those that are missing, if there is room.
pub fn replenish(folder: &Path) -> io::Result<()> {
    for spare in paths(folder).filter(|spare| !spare.exists()) {
        // Once it has its name, another process may take it and write to it.
        let draft = folder.join(format!("draft.{:x}", fastrand::u64(..)));
        let made = fs::write(&draft, vec![0; BYTES]).and_then(|()| fs::rename(&draft, spare));
        made.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    }
    Ok(())
}

pub fn write(folder: &Place, path: &Path, value: &[u8]) -> io::Result<()> {
    let folder = folder.enter()?;
    paths(&folder).find(|spare| fs::rename(spare, path).is_ok()).ok_or(ErrorKind::StorageFull)?;
    let mut file = File::options().write(true).open(path)?;
    let length = (value.len() as u64).to_le_bytes();
    let padding = (file.metadata()?.len() as usize).saturating_sub(value.len() + length.len());
    file.write_all(&[value, &vec![0; padding], &length].concat())?;
    file.sync_all()
}

pub fn value_in(bytes: &[u8]) -> Option<&[u8]> {
    let (padded, length) = bytes.split_last_chunk()?;
    padded.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)
}

/// Keeps a file as a spare if it will do for one, and one is missing. Nobody may be writing to it any more.
pub fn give_back(folder: &Place, path: &Path) {
    if fs::metadata(path).is_ok_and(|file| file.len() >= BYTES as u64)
        && let Ok(folder) = folder.enter()
        && let Some(spare) = paths(&folder).find(|spare| !spare.exists())
    {
        fs::rename(path, spare).ok();
    }
}
