//! The record in a folder, shared by processes without a lock that a stopped one could keep.
//!
//! Each value is a file, `value.VERSION`. One empty file, `current.VERSION`, names the present one.
//! A swap writes its value and renames that marker. Versions never repeat, so the rename succeeds
//! only if nobody has swapped since the read, however long ago that was.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use bytes::Bytes;
use tidewarp_process::{Entered, Place};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Swap, spares};

const MARKER: &str = "current.";
const VALUE: &str = "value.";

#[derive(Clone, Copy, Default, PartialEq)]
struct Version {
    serial: u64,
    /// Tells apart rivals for the same serial.
    nonce: u64,
    checksum: u64,
}

impl Version {
    fn path(self, folder: &Path, prefix: &str) -> PathBuf {
        folder.join(format!("{prefix}{:x}-{:x}-{:x}", self.serial, self.nonce, self.checksum))
    }

    fn parse(name: &str, prefix: &str) -> Option<Self> {
        let mut fields =
            name.strip_prefix(prefix)?.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        Some(Self { serial: fields.next()??, nonce: fields.next()??, checksum: fields.next()?? })
    }
}

pub(crate) struct FileRegister {
    folder: Place,
    spares: Place,
    known_synced: Mutex<Version>,
}

/// The register's folders, for one read or swap.
struct Visit<'a> {
    folder: Entered,
    spares: &'a Place,
    known_synced: &'a Mutex<Version>,
}

impl FileRegister {
    pub fn open(parent: &Place) -> io::Result<Self> {
        let (folder, spares, parent) = (parent.join("record"), parent.join("spares"), parent.make()?);
        if !folder.path.is_dir() {
            Self::create(&parent, &parent.join("record"))?;
        }
        File::open(&*parent)?.sync_all()?;
        spares.make().and_then(|spares| spares::replenish(&spares)).ok();
        Ok(Self { folder, spares, known_synced: Mutex::default() })
    }

    fn create(parent: &Path, folder: &Path) -> io::Result<()> {
        // A rename onto a folder with something in it fails, so exactly one marker is ever made.
        let draft = parent.join(format!("draft.{:x}", fastrand::u64(..)));
        fs::create_dir_all(&draft)?;
        // With no journal, a folder's sync saves the marker's name but not its inode.
        File::create(Version::default().path(&draft, MARKER))?.sync_all()?;
        File::open(&draft)?.sync_all()?;
        match fs::rename(&draft, folder) {
            // File systems differ in which error they give for that.
            Err(_) if folder.is_dir() => fs::remove_dir_all(&draft),
            outcome => outcome,
        }
    }

    pub fn folder(&self) -> &Path {
        &self.folder.path
    }

    pub fn read(&self) -> io::Result<Option<Bytes>> {
        Ok(self.visit()?.read_versioned()?.1)
    }

    pub fn swap(&self, expected: &Option<Bytes>, new: &[u8]) -> io::Result<Swap> {
        self.visit()?.swap(expected, new)
    }

    fn visit(&self) -> io::Result<Visit<'_>> {
        Ok(Visit { folder: self.folder.enter()?, spares: &self.spares, known_synced: &self.known_synced })
    }
}

impl Visit<'_> {
    fn swap(&self, expected: &Option<Bytes>, new: &[u8]) -> io::Result<Swap> {
        loop {
            let (old, value) = self.read_versioned()?;
            if value != *expected {
                return Ok(Swap::Conflict(value));
            }
            let next = Version { serial: old.serial + 1, nonce: fastrand::u64(..), checksum: xxh3_64(new) };
            let path = next.path(&self.folder, VALUE);
            let written = self.write_value(&path, new).inspect_err(|_| self.discard(&path));
            match written
                .and_then(|()| fs::rename(old.path(&self.folder, MARKER), next.path(&self.folder, MARKER)))
            {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    self.discard(&path);
                    continue;
                }
                outcome => outcome?,
            }
            self.sync(next)?;
            spares::give_back(self.spares, &old.path(&self.folder, VALUE));
            self.delete_superseded(next)?;
            return Ok(Swap::Done);
        }
    }

    fn write_value(&self, path: &Path, value: &[u8]) -> io::Result<()> {
        let written =
            File::create_new(path).and_then(|mut file| file.write_all(value).and_then(|()| file.sync_all()));
        written.or_else(|error| spares::write(self.spares, path, value).map_err(|_| error))
    }

    /// For a value of this writer's own that will never be the present one.
    fn discard(&self, path: &Path) {
        spares::give_back(self.spares, path);
        let _ = fs::remove_file(path);
    }

    /// A damaged or missing value reads as an empty record, which the cluster knows how to rebuild.
    fn read_versioned(&self) -> io::Result<(Version, Option<Bytes>)> {
        loop {
            let version = self.current()?;
            let value = match fs::read(version.path(&self.folder, VALUE)) {
                Ok(bytes) => [Some(&bytes[..]), spares::value_in(&bytes)]
                    .into_iter()
                    .flatten()
                    .find(|value| xxh3_64(value) == version.checksum)
                    .map(Bytes::copy_from_slice),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                Err(_) => None,
            };
            // A value that has been superseded may be gone, or be overwritten while it is read.
            if value.is_none() && self.current()? != version {
                continue;
            }
            // The writer may not have synced yet, and a power cut must not undo what was read.
            self.sync(version)?;
            return Ok((version, value));
        }
    }

    fn current(&self) -> io::Result<Version> {
        // A listing can miss a file that is being renamed.
        for _ in 0..100 {
            if let Some(version) = self.list(MARKER)?.into_iter().max_by_key(|version| version.serial) {
                return Ok(version);
            }
        }
        Err(io::Error::other("the file that names the current record is gone"))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<Version>> {
        let mut versions = Vec::new();
        for entry in fs::read_dir(&*self.folder)? {
            versions.extend(Version::parse(&entry?.file_name().to_string_lossy(), prefix));
        }
        Ok(versions)
    }

    fn sync(&self, version: Version) -> io::Result<()> {
        if *self.known_synced.lock().unwrap() != version {
            File::open(&*self.folder)?.sync_all()?;
            *self.known_synced.lock().unwrap() = version;
        }
        Ok(())
    }

    /// Also takes what losers and killed writers left behind.
    fn delete_superseded(&self, winner: Version) -> io::Result<()> {
        for version in self.list(VALUE)? {
            if version.serial <= winner.serial && version != winner {
                // Another process may be deleting it too.
                let _ = fs::remove_file(version.path(&self.folder, VALUE));
            }
        }
        Ok(())
    }
}
