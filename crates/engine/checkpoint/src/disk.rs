//! The few things that Tidewarp asks of a disk.

use std::io;

use bytes::{Buf, Bytes};

use crate::{Parcel, RunId};

/// A flat folder of files.
pub trait Disk {
    /// Creates or replaces a file. Its contents survive a power cut only after [`Disk::sync`].
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    /// The same, without having all of it in memory.
    fn write_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        self.write(name, &parcel.clone().into_bytes()?)
    }
    fn sync(&self, name: &str) -> io::Result<()>;
    /// Atomic, and durable once it returns.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn read(&self, name: &str) -> io::Result<Bytes>;
    /// The same, without having all of it in memory.
    fn open(&self, name: &str) -> io::Result<Box<dyn io::Read + Send>> {
        Ok(Box::new(self.read(name)?.reader()))
    }
    /// At least this much of a file's beginning, if it has so much.
    fn read_start(&self, name: &str, _bytes: usize) -> io::Result<Bytes> {
        self.read(name)
    }
    /// See [`crate::Storage::evict`].
    fn evict(&self, _name: &str) {}
    fn remove(&self, name: &str) -> io::Result<()>;
    fn list(&self) -> io::Result<Vec<String>>;
    /// See [`crate::Storage::list_of`].
    fn list_of(&self, _runs: &[Option<RunId>]) -> io::Result<Vec<String>> {
        self.list()
    }
    /// See [`crate::Storage::note_check`].
    fn note_check(&self, _name: &str, _is_intact: bool) {}
    fn last_check(&self, _name: &str) -> Option<bool> {
        None
    }
}
