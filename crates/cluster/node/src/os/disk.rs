//! The folder in which an agent keeps its checkpoints.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tidewarp_checkpoint::{Disk, Parcel};

/// Shorter writes are gathered.
const SHORT_WRITE_BYTES: usize = 64 << 10;

/// A file's inode and length, and the times of its last modification and change. Any write changes it.
type Stamp = (u64, u64, [i64; 4]);

/// A file as it was when it was last checked, or else first listed.
struct Seen {
    stamp: Stamp,
    is_intact: Option<bool>,
}

/// A folder on this machine.
#[derive(Clone)]
pub struct RealDisk {
    folder: PathBuf,
    seen: Arc<Mutex<HashMap<String, Seen>>>,
}

impl RealDisk {
    pub(crate) const FOLDER: &str = "saved";

    /// The folder under an agent's data folder that holds its checkpoints.
    pub fn inside(data: impl Into<PathBuf>) -> Self {
        Self::at(data.into().join(Self::FOLDER))
    }

    pub(crate) fn at(folder: PathBuf) -> Self {
        Self { folder, seen: Arc::default() }
    }

    /// Takes in those of the files that it lacks. They are copied only where the file system has no hard links.
    pub(crate) fn link_from(&self, source: &Self, names: &[String]) -> io::Result<()> {
        self.create()?;
        for name in names {
            match fs::hard_link(source.folder.join(name), self.folder.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                    tidewarp_checkpoint::Storage::put(self, name, &source.read(name)?)?
                }
                _ => {}
            }
        }
        File::open(&self.folder)?.sync_all()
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
        let file = fs::metadata(self.folder.join(name)).ok()?;
        Some((file.ino(), file.len(), [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()]))
    }

    fn seen(&self) -> MutexGuard<'_, HashMap<String, Seen>> {
        self.seen.lock().expect("nothing panics while holding the lock")
    }
}

impl Disk for RealDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.create()?;
        fs::write(self.folder.join(name), bytes)
    }

    fn write_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        self.create()?;
        let mut file = BufWriter::with_capacity(SHORT_WRITE_BYTES, File::create(self.folder.join(name))?);
        parcel.pour(|bytes| file.write_all(bytes)).and_then(|()| file.flush())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        File::open(self.folder.join(name))?.sync_all()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.folder.join(from), self.folder.join(to))?;
        self.seen().remove(from);
        File::open(&self.folder)?.sync_all()
    }

    fn read(&self, name: &str) -> io::Result<Bytes> {
        fs::read(self.folder.join(name)).map(Bytes::from)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        Ok(Box::new(File::open(self.folder.join(name))?))
    }

    fn read_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        let mut start = Vec::with_capacity(bytes);
        File::open(self.folder.join(name))?.take(bytes as u64).read_to_end(&mut start)?;
        Ok(start.into())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.seen().remove(name);
        fs::remove_file(self.folder.join(name))
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        match self.stamp(name) {
            Some(stamp) => self.seen().insert(name.into(), Seen { stamp, is_intact: Some(is_intact) }),
            // Anyone may ask for a file that does not exist, and must not be able to fill the memory.
            None => self.seen().remove(name),
        };
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        let (stamp, is_intact) = self.seen().get(name).map(|seen| (seen.stamp, seen.is_intact))?;
        if Some(stamp) == self.stamp(name) { is_intact } else { Some(false) }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let names: Vec<String> = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
                .collect::<io::Result<_>>()?,
        };
        for name in names.iter().filter(|&name| !self.seen().contains_key(name)) {
            if let Some(stamp) = self.stamp(name) {
                self.seen().entry(name.clone()).or_insert(Seen { stamp, is_intact: None });
            }
        }
        Ok(names)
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

    #[test]
    fn a_write_is_seen_though_this_process_has_never_read_the_file() {
        let folder = tempfile::tempdir().unwrap();
        RealDisk::inside(folder.path()).write("a", b"one").unwrap();
        let restarted = RealDisk::inside(folder.path());
        restarted.list().unwrap();
        assert_eq!(restarted.last_check("a"), None);
        fs::write(folder.path().join("saved/a"), b"").unwrap();
        assert_eq!(restarted.last_check("a"), Some(false));
    }
}
