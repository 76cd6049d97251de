//! The folder in which an agent keeps its checkpoints.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;

use bytes::Bytes;
use tidewarp_checkpoint::Disk;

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

    fn list(&self) -> io::Result<Vec<String>> {
        match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
        }
    }
}
