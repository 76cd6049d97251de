//! The folder in which an agent keeps its checkpoints.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;

use bytes::Bytes;
use tidewarp_checkpoint::Disk;

/// A file's length and time of modification, which any write changes.
type Stamp = (u64, SystemTime);

/// A folder on this machine.
#[derive(Clone)]
pub struct RealDisk {
    folder: PathBuf,
    /// The files that have been checked, each with its stamp if it was intact.
    checked: Arc<Mutex<HashMap<String, Option<Stamp>>>>,
}

impl RealDisk {
    /// The folder under an agent's data folder that holds its checkpoints.
    pub fn inside(data: impl Into<PathBuf>) -> Self {
        Self { folder: data.into().join("saved"), checked: Arc::default() }
    }

    fn create(&self) -> io::Result<()> {
        if !self.folder.is_dir() {
            fs::create_dir_all(&self.folder)?;
            for parent in self.folder.ancestors().skip(1).take(2).filter(|parent| parent.is_dir()) {
                File::open(parent)?.sync_all()?;
            }
        }
        Ok(())
    }

    fn stamp(&self, name: &str) -> Option<Stamp> {
        let metadata = fs::metadata(self.folder.join(name)).ok()?;
        Some((metadata.len(), metadata.modified().ok()?))
    }

    fn checked(&self) -> MutexGuard<'_, HashMap<String, Option<Stamp>>> {
        self.checked.lock().expect("nothing panics while holding the lock")
    }
}

impl Disk for RealDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.create()?;
        fs::write(self.folder.join(name), bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        File::open(self.folder.join(name))?.sync_all()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.folder.join(from), self.folder.join(to))?;
        File::open(&self.folder)?.sync_all()
    }

    fn read(&self, name: &str) -> io::Result<Bytes> {
        fs::read(self.folder.join(name)).map(Bytes::from)
    }

    fn read_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        let mut start = Vec::with_capacity(bytes);
        File::open(self.folder.join(name))?.take(bytes as u64).read_to_end(&mut start)?;
        Ok(start.into())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.checked().remove(name);
        fs::remove_file(self.folder.join(name))
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        match self.stamp(name) {
            Some(stamp) => self.checked().insert(name.into(), is_intact.then_some(stamp)),
            // Anyone may ask for a file that does not exist, and must not be able to fill the memory.
            None => self.checked().remove(name),
        };
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        let then = *self.checked().get(name)?;
        Some(then.is_some() && then == self.stamp(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_holds_until_the_file_is_touched_or_found_damaged_and_only_in_this_process() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::inside(folder.path());
        let spoilers: [fn(&RealDisk); 2] =
            [|disk| disk.write("a", b"other").unwrap(), |disk| disk.note_check("a", false)];
        for spoil in spoilers {
            disk.write("a", b"one").unwrap();
            disk.note_check("a", true);
            assert_eq!(
                (disk.last_check("a"), RealDisk::inside(folder.path()).last_check("a")),
                (Some(true), None)
            );
            spoil(&disk);
            assert_eq!(disk.last_check("a"), Some(false));
        }
    }
}
