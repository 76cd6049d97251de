//! `index.json`: the one account of what the program has put in a folder.
//!
//! A file is listed before it gets its name, so one that is listed may be absent, and one that is not listed is not the
//! run's. Readers take only what it lists, and writers destroy only that. It is replaced by a rename, under a lock of its
//! own, since `report` adds to it while a run goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};
use tidewarp_format::RESULTS;
use tidewarp_legacy::results as legacy;

use crate::names::top_of;
use crate::writer::{FOR_ALL, USUAL_VERSION};
use crate::{Error, Folder, State, Summary};

/// A reader may have read a file that has since been replaced, and a command may be killed before it replaces one.
const VERSIONS_KEPT: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    format: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) scenario: Option<Fingerprint>,
    /// Nothing shows which names an earlier build had used in it, so a command may use every name that it needs.
    pub inherited: bool,
    /// Those at the top of the folder that are the program's own.
    pub(crate) names: BTreeSet<PathBuf>,
    /// The latest version of each comes last. An inherited part may have none, and is then unproved.
    pub(crate) files: BTreeMap<PathBuf, Vec<Version>>,
    /// What the folder is known to hold while it has no summary. If the command is killed, the next one is held to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) progress: Option<Summary>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Fingerprint {
    Whole(String),
    /// All that earlier builds kept of it.
    Crc32(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Version {
    #[serde(flatten)]
    pub checksum: Checksum,
    /// How many parts a tail follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<usize>,
}

/// It is CRC-32 because Python has that too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Checksum {
    pub crc32: u32,
    bytes: u64,
}

/// A change that can wait for the next one which cannot.
#[derive(Debug)]
pub(crate) enum Amendment {
    List(PathBuf, Checksum),
    /// With all that is under it.
    Unlist(PathBuf),
    Claim(PathBuf),
    Scenario(String),
    Summarised,
}

impl Checksum {
    pub fn of(bytes: &[u8]) -> Self {
        Self::default().then(bytes)
    }

    pub fn of_file(path: &Path) -> io::Result<Self> {
        let (mut file, mut buffer, mut sum) = (File::open(path)?, vec![0; 1 << 16], Self::default());
        loop {
            match file.read(&mut buffer)? {
                0 => return Ok(sum),
                length => sum = sum.then(&buffer[..length]),
            }
        }
    }

    fn then(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc32);
        hasher.update(bytes);
        Self { crc32: hasher.finalize(), bytes: self.bytes + bytes.len() as u64 }
    }
}

impl Index {
    pub(crate) fn version(&self, name: &Path, checksum: Checksum) -> Option<&Version> {
        self.files.get(name)?.iter().find(|version| version.checksum == checksum)
    }

    pub(crate) fn list(&mut self, name: &Path, checksum: Checksum, after: Option<usize>) {
        let versions = self.files.entry(name.into()).or_default();
        let known = versions.extract_if(.., |version| version.checksum == checksum).last();
        versions.push(Version { checksum, after: after.or(known.and_then(|known| known.after)) });
        versions.drain(..versions.len().saturating_sub(VERSIONS_KEPT));
    }

    fn amend(&mut self, amendment: &Amendment) {
        match amendment {
            Amendment::List(name, checksum) => {
                self.names.insert(top_of(name).into());
                self.list(name, *checksum, None);
            }
            Amendment::Unlist(name) => {
                // Paths are ordered by their parts, so all that is under a name follows it.
                let later = self.files.range(name.clone()..).map(|(file, _)| file);
                for file in Vec::from_iter(later.take_while(|file| file.starts_with(name)).cloned()) {
                    self.files.remove(&file);
                }
                self.names.remove(name);
            }
            Amendment::Claim(name) => _ = self.names.insert(name.clone()),
            Amendment::Scenario(fingerprint) => self.scenario = Some(Fingerprint::Whole(fingerprint.clone())),
            Amendment::Summarised => self.progress = None,
        }
    }
}

impl Folder {
    /// For a folder that has none, it is made from what an earlier build left.
    pub fn index(&self) -> Result<Index, Error> {
        let amendments = self.amendments();
        let mut index = match self.saved_index()? {
            Some(index) => index,
            None => {
                let inherited = self.inherited_index();
                // A command may have saved one meanwhile, and removed what that was made from.
                self.saved_index()?.unwrap_or(inherited)
            }
        };
        amendments.iter().for_each(|amendment| index.amend(amendment));
        Ok(index)
    }

    /// One that is damaged, or is someone else's file, counts as none.
    pub(crate) fn saved_index(&self) -> Result<Option<Index>, Error> {
        let Some(bytes) =
            self.place(Self::INDEX).is_file().then(|| self.read(Self::INDEX)).transpose()?.flatten()
        else {
            return Ok(None);
        };
        match serde_json::from_slice::<Index>(&bytes) {
            Ok(index) if RESULTS.check(index.format).is_ok() => Ok(Some(index)),
            _ => self.version_of(Self::INDEX).map(|_| None),
        }
    }

    pub(crate) fn amend_later(&self, amendment: Amendment) {
        self.amendments().push(amendment);
    }

    pub(crate) fn amend_now(&self) -> Result<(), Error> {
        if self.amendments().is_empty() { Ok(()) } else { self.update(|_| ()).map(drop) }
    }

    /// Gives the index as it now is, and its lock.
    pub(crate) fn update(&self, change: impl Fn(&mut Index)) -> Result<(Index, File), Error> {
        self.check_own_places()?;
        loop {
            let (lock, mut amendments) = (self.lock_index()?, self.amendments());
            if lock.is_none() && self.has(Self::INDEX)? {
                continue;
            }
            let saved = lock.as_ref().map(|_| self.saved_index()).transpose()?.flatten();
            if saved.is_none() && !self.is_locked && self.is_in_use()? {
                return Err(Error::InUse(self.path().into()));
            }
            let mut index = saved.clone().unwrap_or_else(|| self.inherited_index());
            // `report` may have written a file again since it was removed.
            let is_back = |name: &PathBuf| self.checksum_of(name).is_ok_and(|it| index.proves(name, it));
            amendments.retain(|it| !matches!(it, Amendment::Unlist(name) if is_back(name)));
            amendments.iter().for_each(|amendment| index.amend(amendment));
            change(&mut index);
            index.format = USUAL_VERSION;
            let lock = match (&saved, lock) {
                (Some(saved), Some(lock)) if *saved == index => lock,
                (_, lock) => {
                    if saved.is_none() && lock.is_some() && !self.is_vacant(Self::INDEX.as_ref())? {
                        self.keep_a_copy(Self::INDEX.as_ref())?;
                    }
                    let Some(lock) = self.save_index(&index, lock.is_some() || self.is_locked)? else {
                        continue;
                    };
                    // With no journal, the old name would lead to whichever file is next given its inode.
                    self.sync_names("")?;
                    lock
                }
            };
            amendments.clear();
            // No earlier build has left anything in a folder that holds no run.
            if saved.is_none() && (self.has(Self::REQUEST)? || self.has(Self::CHAIN)?) {
                self.remove_inherited()?;
            }
            return Ok((index, lock));
        }
    }

    pub(crate) fn remove_index(&self) -> Result<(), Error> {
        self.amendments().clear();
        if self.saved_index()?.is_some() {
            self.unlink(Self::INDEX.as_ref())?;
        }
        Ok(())
    }

    fn lock_index(&self) -> Result<Option<File>, Error> {
        while let Some(file) = self.open(Self::INDEX)? {
            // NFS locks only a file that is open for writing.
            let file = File::options().write(true).open(self.place(Self::INDEX)).unwrap_or(file);
            let locked = file.lock().and_then(|()| file.metadata()).map_err(self.failed(Self::INDEX))?;
            if self.metadata(Self::INDEX.as_ref())?.is_some_and(|named| named.ino() == locked.ino()) {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    /// Gives its lock, unless another command has just saved the first.
    fn save_index(&self, index: &Index, replaces: bool) -> Result<Option<File>, Error> {
        let save = || {
            let mut draft = self.empty_draft(FOR_ALL)?;
            draft.write_all((serde_json::to_string_pretty(index)? + "\n").as_bytes())?;
            draft.as_file().sync_data().and_then(|()| draft.as_file().lock())?;
            let place = self.place(Self::INDEX);
            io::Result::Ok(if replaces { draft.persist(place) } else { draft.persist_noclobber(place) }?)
        };
        match save() {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(None),
            saved => saved.map(Some).map_err(self.failed(Self::INDEX)),
        }
    }

    fn inherited_index(&self) -> Index {
        let is_finished = || self.summary().is_ok_and(|it| it.is_some_and(|it| it.state == State::Finished));
        let legacy::Found { names, scenario, listed, unproved } = legacy::read(&self.place(""), is_finished);
        let mut index = Index {
            format: USUAL_VERSION,
            scenario: scenario.map(Fingerprint::Crc32),
            inherited: names.is_none(),
            names: names.into_iter().flatten().collect(),
            files: unproved.into_iter().map(|name| (name, Vec::new())).collect(),
            progress: self.read_json(legacy::EARLIER_SUMMARY).ok().flatten(),
        };
        for legacy::Line { name, crc32, bytes, after } in listed {
            index.list(&name, Checksum { crc32, bytes }, after);
        }
        index
    }

    pub(crate) fn remove_inherited(&self) -> Result<(), Error> {
        let names = legacy::hidden_files(&self.place(""));
        if !names.is_empty() {
            // Not before the index is sure to outlast them.
            self.sync_names("")?;
        }
        names
            .iter()
            .try_for_each(|it| if self.is_folder(it)? { self.remove_if_empty(it) } else { self.unlink(it) })
    }

    fn amendments(&self) -> MutexGuard<'_, Vec<Amendment>> {
        self.amendments.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
