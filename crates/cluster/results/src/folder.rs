//! Where things lie in a results folder, and how they come to be there all at once or not at all.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::ops::Deref;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tempfile::TempPath;
use tidewarp_format::RESULTS;
use tidewarp_model::Table;

use crate::Error;
use crate::tables::Tables;

const LOCK_PATIENCE: Duration = Duration::from_millis(400);

/// Any of these shows that a folder holds a run.
const RUN_FILES: [&str; 3] = [Folder::REQUEST, Folder::SUMMARY, Folder::CHAIN];

/// A JSON file's contents, with their version.
#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    #[serde(default)]
    format: u32,
    #[serde(flatten)]
    contents: T,
}

pub fn part_name(index: usize) -> String {
    format!("part-{index:06}.parquet")
}

/// A results folder to read. A run may be writing to it meanwhile.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// What was asked for, so that it can be resumed and verified.
    pub const REQUEST: &str = "run.json";
    /// The same for a chain of runs.
    pub const CHAIN: &str = "chain.json";
    pub const SUMMARY: &str = "summary.json";
    /// In a table's folder, a stopped run's rows past its last whole part. Its name sorts after those of the parts.
    pub const TAIL: &str = "tail.parquet";
    /// Where files go that were found in a table's folder, and are not the run's.
    pub const SET_ASIDE: &str = "set-aside";
    /// Begins the name of a file that is still being written.
    pub const DRAFT_PREFIX: &str = ".draft-";

    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Whether a command is writing to it.
    pub fn is_in_use(&self) -> Result<bool, Error> {
        let is_free = File::open(&self.0).and_then(|folder| is_granted(folder.try_lock_shared()));
        Ok(!is_free.map_err(Error::at(&self.0))?)
    }

    /// A file's contents, if it exists.
    pub fn read(&self, name: impl AsRef<Path>) -> Result<Option<Vec<u8>>, Error> {
        let path = self.0.join(name);
        unless_absent(fs::read(&path)).map_err(Error::at(&path))
    }

    /// The version of a JSON file, if it exists and has one that can be made out. An unknown version is an error.
    pub fn version_of(&self, name: &str) -> Result<Option<u32>, Error> {
        let file = self.read(name)?.and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let Some(Versioned { format, contents: IgnoredAny }) = file else { return Ok(None) };
        RESULTS
            .check(format)
            .map_err(|unreadable| unreadable.named(format_args!("file {}", self.0.join(name).display())))?;
        Ok(Some(format))
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        self.version_of(name)?;
        let value = self.read(name)?.map(|bytes| serde_json::from_slice(&bytes));
        value.transpose().map_err(Error::at(&self.0.join(name)))
    }

    pub fn read_part(&self, table: &str, index: usize) -> Result<Option<Vec<u8>>, Error> {
        self.read(Path::new(table).join(part_name(index)))
    }

    /// The table's tail, if it has one, and it follows directly on so many parts.
    pub fn read_tail_after(&self, table: &str, parts: usize) -> Result<Option<Vec<u8>>, Error> {
        let tail = self.read(Path::new(table).join(Self::TAIL))?;
        // Listed after the tail is read, since a resumed run removes the tail before it adds a part.
        let is_part = |file: &&PathBuf| !file.ends_with(Self::TAIL);
        let follows = self.files(table)?.iter().filter(is_part).count() == parts;
        Ok(tail.filter(|_| follows))
    }

    /// A table's Parquet files, in name order: its parts, and then any tail.
    pub fn files(&self, table: &str) -> Result<Vec<PathBuf>, Error> {
        let folder = self.0.join(table);
        let mut paths = list(&folder).map_err(Error::at(&folder))?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "parquet"));
        paths.sort();
        Ok(paths)
    }
}

/// A results folder that no other command can write to while this lives.
#[derive(Debug)]
pub struct Writer {
    folder: Folder,
    pub(crate) tables: Mutex<Tables>,
    _lock: File,
}

impl Writer {
    /// Takes a folder for a new run. It may hold other files, such as the scenario.
    pub fn create(path: &Path, tables: &[Table]) -> Result<Self, Error> {
        // A manifest from elsewhere must not be able to name a place outside the folder.
        let is_plain =
            |name: &str| name.chars().all(|letter| letter.is_alphanumeric() || "_-".contains(letter));
        if let Some(table) = tables.iter().find(|table| table.name.is_empty() || !is_plain(&table.name)) {
            return Err(Error::TableName(table.name.clone()));
        }
        fs::create_dir_all(path).map_err(Error::at(path))?;
        let writer = Self::reopen(path)?;
        if RUN_FILES.iter().any(|name| path.join(name).exists())
            || tables.iter().any(|table| writer.files(&table.name).is_ok_and(|files| !files.is_empty()))
        {
            return Err(Error::Occupied(path.into()));
        }
        tables
            .iter()
            .try_for_each(|table| fs::create_dir_all(path.join(&table.name)))
            .map_err(Error::at(path))?;
        Ok(writer)
    }

    /// Takes a folder as it is, and clears away what a killed command left half written.
    pub fn reopen(path: &Path) -> Result<Self, Error> {
        let lock = File::open(path).map_err(Error::at(path))?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        while !is_granted(lock.try_lock()).map_err(Error::at(path))? {
            if Instant::now() > deadline {
                return Err(Error::InUse(path.into()));
            }
            std::thread::sleep(LOCK_PATIENCE / 20);
        }
        let folder = Folder::at(path);
        RUN_FILES.iter().try_for_each(|name| folder.version_of(name).map(drop))?;
        for file in list(path).map_err(Error::at(path))? {
            if file.file_name().is_some_and(|name| name.to_string_lossy().starts_with(Folder::DRAFT_PREFIX)) {
                fs::remove_file(&file).map_err(Error::at(&file))?;
            }
        }
        Ok(Self { folder, tables: Mutex::default(), _lock: lock })
    }

    /// Writes and syncs a file that nobody sees yet. Many threads may do so at once.
    pub(crate) fn draft(&self, bytes: &[u8]) -> Result<Draft, Error> {
        self.draft_with_mode(bytes, 0o666)
    }

    pub fn write(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<(), Error> {
        self.publish(self.draft(bytes)?, name)?;
        sync_names(self.path())
    }

    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        self.write(name, &self.json(name, value)?)
    }

    /// Writes a file that only its owner can read, at any moment.
    pub fn write_private_json(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        self.publish(self.draft_with_mode(&self.json(name, value)?, 0o600)?, name)
    }

    pub fn remove(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        let path = self.path().join(name);
        unless_absent(fs::remove_file(&path)).map(drop).map_err(Error::at(&path))
    }

    fn json(&self, name: &str, value: &impl Serialize) -> Result<Vec<u8>, Error> {
        let file = Versioned { format: RESULTS.version, contents: value };
        let text = serde_json::to_string_pretty(&file).map_err(Error::at(&self.path().join(name)))?;
        Ok((text + "\n").into_bytes())
    }

    fn draft_with_mode(&self, bytes: &[u8], mode: u32) -> Result<Draft, Error> {
        let write = || -> io::Result<Draft> {
            let mut file = tempfile::Builder::new()
                .prefix(Folder::DRAFT_PREFIX)
                .permissions(Permissions::from_mode(mode))
                .tempfile_in(self.path())?;
            file.write_all(bytes)?;
            file.as_file().sync_data()?;
            Ok(Draft(file.into_temp_path()))
        };
        write().map_err(Error::at(self.path()))
    }

    pub(crate) fn publish(&self, draft: Draft, name: impl AsRef<Path>) -> Result<(), Error> {
        let path = self.path().join(name);
        path.parent().map_or(Ok(()), fs::create_dir_all).map_err(Error::at(&path))?;
        draft.0.persist(&path).map_err(Error::at(&path))
    }
}

impl Deref for Writer {
    type Target = Folder;

    fn deref(&self) -> &Folder {
        &self.folder
    }
}

/// A finished file under a hidden name. Dropping it deletes the file.
pub(crate) struct Draft(TempPath);

impl Draft {
    pub fn path(&self) -> &Path {
        &self.0
    }
}

pub(crate) fn sync_names(folder: &Path) -> Result<(), Error> {
    File::open(folder).and_then(|folder| folder.sync_all()).map_err(Error::at(folder))
}

fn is_granted(lock: Result<(), TryLockError>) -> io::Result<bool> {
    match lock {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}

pub(crate) fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    unless_absent(fs::read_dir(folder))?.into_iter().flatten().map(|entry| Ok(entry?.path())).collect()
}

pub(crate) fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
