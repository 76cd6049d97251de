//! The folder in which an agent keeps its checkpoints.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use tidewarp_checkpoint::Disk;
use tidewarp_model::hash::mix;

/// A folder on this machine.
#[derive(Clone)]
pub struct RealDisk(PathBuf);

impl RealDisk {
    /// The folder under an agent's data folder that holds its checkpoints.
    pub fn inside(data: impl Into<PathBuf>) -> Self {
        Self(data.into().join("saved"))
    }

    fn create(&self) -> io::Result<()> {
        if !self.0.is_dir() {
            fs::create_dir_all(&self.0)?;
            for parent in self.0.ancestors().skip(1).take(2).filter(|parent| parent.is_dir()) {
                File::open(parent)?.sync_all()?;
            }
        }
        Ok(())
    }
}

/// Never 0.
fn seal_of(file: &fs::Metadata) -> u32 {
    1 + (mix(mix(file.len()) ^ file.mtime() as u64) % 999_999_999) as u32
}

impl Disk for RealDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.create()?;
        fs::write(self.0.join(name), bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        File::open(self.0.join(name))?.sync_all()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))?;
        File::open(&self.0)?.sync_all()
    }

    fn read(&self, name: &str) -> io::Result<Bytes> {
        fs::read(self.0.join(name)).map(Bytes::from)
    }

    fn read_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        let mut start = Vec::with_capacity(bytes);
        File::open(self.0.join(name))?.take(bytes as u64).read_to_end(&mut start)?;
        Ok(start.into())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    /// The seal is a code in the nanoseconds of the file's time of modification, which any write replaces. So it needs no
    /// file of its own, and outlasts the agent. Where times are coarser, no file is ever sealed.
    fn seal(&self, name: &str, is_intact: bool) {
        let Ok(file) = File::open(self.0.join(name)) else { return };
        if let Ok(metadata) = file.metadata() {
            let nanoseconds = if is_intact { seal_of(&metadata) } else { 0 };
            file.set_modified(UNIX_EPOCH + Duration::new(metadata.mtime().max(0) as u64, nanoseconds)).ok();
        }
    }

    fn is_sealed(&self, name: &str) -> bool {
        fs::metadata(self.0.join(name))
            .is_ok_and(|metadata| metadata.mtime_nsec() == i64::from(seal_of(&metadata)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_lasts_until_the_file_is_touched_or_found_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::inside(folder.path());
        for spoil in
            [|disk: &RealDisk| disk.write("a", b"two").unwrap(), |disk: &RealDisk| disk.seal("a", false)]
        {
            disk.write("a", b"one").unwrap();
            disk.seal("a", true);
            assert!(RealDisk::inside(folder.path()).is_sealed("a"));
            spoil(&disk);
            assert!(!disk.is_sealed("a"));
        }
    }
}
