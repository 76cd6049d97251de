//! Where things lie in a results folder, and how they are read.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tidewarp_format::RESULTS;

use crate::index::Amendment;
use crate::{Error, SetAside};
use tidewarp_process::path_through;

/// A JSON file's contents, with their version.
#[derive(Serialize, Deserialize)]
pub(crate) struct Versioned<T> {
    #[serde(default)]
    pub format: u32,
    #[serde(flatten)]
    pub contents: T,
}

pub fn part_name(index: usize) -> String {
    format!("part-{index:06}.parquet")
}

pub(crate) fn part_number(name: &Path) -> Option<usize> {
    let number = name.file_stem()?.to_str()?.strip_prefix("part-")?.parse().ok()?;
    name.ends_with(part_name(number)).then_some(number)
}

/// Whether it can name a table's folder. A name from elsewhere must not be able to lead out of a results folder.
pub fn is_plain_name(name: &str) -> bool {
    !name.is_empty() && name.chars().all(|letter| letter.is_alphanumeric() || "_-".contains(letter))
}

/// A results folder to read. A run may be writing to it meanwhile.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    /// Leads through the `handle`, if there is one.
    root: PathBuf,
    handle: Option<Arc<File>>,
    /// What the user has not yet been told of, here or in a folder within this one.
    pub(crate) set_aside: Arc<Mutex<Vec<SetAside>>>,
    /// What its index has yet to be told.
    pub(crate) amendments: Arc<Mutex<Vec<Amendment>>>,
    /// Whether this command is the one that writes to it.
    pub(crate) is_locked: bool,
    /// See [`Folder::as_it_stands`].
    pub(crate) summary_seen: Option<Arc<Option<crate::Summary>>>,
}

impl Folder {
    /// What was asked for, so that it can be resumed and verified.
    pub const REQUEST: &str = "run.json";
    /// The same for a chain of runs.
    pub const CHAIN: &str = "chain.json";
    /// Lists all that the program has put in the folder.
    pub const INDEX: &str = "index.json";
    pub const SUMMARY: &str = "summary.json";
    pub const TIMELINE: &str = "timeline.parquet";
    pub const TRACE: &str = "trace.json";
    pub const REPORT: &str = "report.html";
    /// In a table's folder, a stopped run's rows past its last whole part. Its name sorts after those of the parts.
    pub const TAIL: &str = "tail.parquet";
    /// Where files go that were in the way, and are not the run's.
    pub const SET_ASIDE: &str = "set-aside";
    /// Begins the name of a file that is still being written.
    pub const DRAFT_PREFIX: &str = ".draft-tidewarp-";

    pub fn at(path: impl Into<PathBuf>) -> Self {
        let path = path.into();
        let (set_aside, amendments) = Default::default();
        Self {
            root: path.clone(),
            path,
            handle: None,
            set_aside,
            amendments,
            is_locked: false,
            summary_seen: None,
        }
    }

    /// The same folder, even if it is moved and another takes its name.
    pub fn pinned(&self) -> Result<Self, Error> {
        let handle = File::open(self.root.join(".")).map_err(Error::at(&self.path))?;
        Ok(Self { root: path_through(&handle), handle: Some(handle.into()), ..self.clone() })
    }

    /// The same for a folder in this one, to which no link may lead.
    pub(crate) fn pinned_within(&self, name: &Path) -> Result<Self, Error> {
        let handle = self.open_folder(name).map_err(self.failed(name))?;
        Ok(Self { root: path_through(&handle), handle: Some(handle.into()), ..self.within(name) })
    }

    /// A folder in this one.
    pub fn within(&self, name: impl AsRef<Path>) -> Self {
        Self {
            path: self.path.join(&name),
            root: self.root.join(name),
            handle: self.handle.clone(),
            set_aside: self.set_aside.clone(),
            summary_seen: None,
            amendments: Arc::default(),
            is_locked: false,
        }
    }

    /// What the user calls it. To open a file, take its [`Folder::place`].
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A path by which this process reaches a file of the folder, for as long as this value lives.
    pub fn place(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.join(name)
    }

    /// Where it is now, if its path no longer leads to it.
    pub fn moved_to(&self) -> Option<PathBuf> {
        self.root.canonicalize().ok().filter(|now| self.path.canonicalize().ok().as_ref() != Some(now))
    }

    /// Whether a command is writing to it.
    pub fn is_in_use(&self) -> Result<bool, Error> {
        let is_free = File::open(&self.root).and_then(|folder| is_granted(folder.try_lock_shared()));
        Ok(!is_free.map_err(Error::at(&self.path))?)
    }

    /// Whether anything has this name, if only a broken link.
    pub fn has(&self, name: impl AsRef<Path>) -> Result<bool, Error> {
        Ok(unless_absent(self.place(&name).symlink_metadata()).map_err(self.failed(name))?.is_some())
    }

    /// A file's contents, if it exists.
    pub fn read(&self, name: impl AsRef<Path>) -> Result<Option<Vec<u8>>, Error> {
        let read = |mut file: File| {
            let mut bytes = Vec::new();
            io::Read::read_to_end(&mut file, &mut bytes).map(|_| bytes)
        };
        self.open(&name)?.map(read).transpose().map_err(self.failed(name))
    }

    /// Refuses a pipe or a device, which might never end.
    pub(crate) fn open(&self, name: impl AsRef<Path>) -> Result<Option<File>, Error> {
        let open = |path| match fs::metadata(&path)?.is_file() {
            true => File::open(path),
            false => Err(io::Error::other("it is not a plain file")),
        };
        unless_absent(open(self.place(&name))).map_err(self.failed(name))
    }

    /// The version of a JSON file, if it exists and has one that can be made out. An unknown version is an error.
    pub fn version_of(&self, name: &str) -> Result<Option<u32>, Error> {
        let file = self.read(name)?.and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let Some(Versioned { format, contents: IgnoredAny }) = file else { return Ok(None) };
        RESULTS.check(format).map_err(|unreadable| {
            unreadable.named(format_args!("file {}", self.path.join(name).display()))
        })?;
        Ok(Some(format))
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        self.version_of(name)?;
        let value = self.read(name)?.map(|bytes| serde_json::from_slice(&bytes));
        value.transpose().map_err(self.failed(name))
    }

    pub fn read_part(&self, table: &str, index: usize) -> Result<Option<Vec<u8>>, Error> {
        self.read(Path::new(table).join(part_name(index)))
    }

    /// A table's Parquet files, in name order: its parts, and then any tail.
    pub fn files(&self, table: &str) -> Result<Vec<PathBuf>, Error> {
        Ok(self.file_names(table)?.iter().map(|name| self.path.join(name)).collect())
    }

    /// The same, as names within this folder.
    pub fn file_names(&self, table: &str) -> Result<Vec<PathBuf>, Error> {
        let mut names = self.list(table)?;
        names.retain(|name| name.extension().is_some_and(|extension| extension == "parquet"));
        Ok(names)
    }

    /// Of the parts that a table's folder has, in order.
    pub fn part_numbers(&self, table: &str) -> Result<Vec<usize>, Error> {
        Ok(self.list(table)?.iter().filter_map(|name| part_number(name)).collect())
    }

    /// What a folder in this one holds, in order, as names within this one.
    pub fn list(&self, name: impl AsRef<Path>) -> Result<Vec<PathBuf>, Error> {
        let name = name.as_ref();
        let entries = unless_absent(fs::read_dir(self.place(name))).map_err(self.failed(name))?;
        let names = entries.into_iter().flatten().map(|entry| Ok(name.join(entry?.file_name())));
        let mut names = names.collect::<io::Result<Vec<_>>>().map_err(self.failed(name))?;
        names.sort();
        Ok(names)
    }

    /// Makes the names in a folder of this one outlast a power cut.
    pub(crate) fn sync_names(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        File::open(self.place(&name)).and_then(|folder| folder.sync_all()).map_err(self.failed(name))
    }

    pub(crate) fn failed<E: Into<io::Error>>(&self, name: impl AsRef<Path>) -> impl Fn(E) -> Error {
        move |cause| Error::File { path: self.path.join(&name), cause: cause.into() }
    }
}

pub(crate) fn is_granted(lock: Result<(), TryLockError>) -> io::Result<bool> {
    match lock {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}

pub(crate) fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
