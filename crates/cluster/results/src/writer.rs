//! How files come to be in a folder all at once or not at all, and how they leave it.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::ops::Deref;
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, PoisonError};

use serde::Serialize;
use tempfile::{NamedTempFile, TempPath};

use crate::folder::{Versioned, unless_absent};
use crate::index::{Amendment, Index};
use crate::names::top_of;
use crate::tables::Tables;
use crate::{Error, Folder};

/// Of the JSON files that need no later one, so that earlier builds can read them.
pub(crate) const USUAL_VERSION: u32 = 1;
pub(crate) const FOR_ALL: u32 = 0o666;
const FOR_THE_OWNER: u32 = 0o600;

/// A results folder that no other command can write to while this lives. It replaces and removes only what it
/// [owns](Folder::owns), and keeps to the folder if that is moved.
#[derive(Debug)]
pub struct Writer {
    folder: Folder,
    pub(crate) table_names: Vec<String>,
    pub(crate) derived: Vec<String>,
    pub(crate) tables: Mutex<Tables>,
    /// Until then the command may yet be refused, and must have changed nothing.
    pub(crate) is_reserved: bool,
    pub(crate) had_summary: AtomicBool,
    spared: Mutex<Vec<String>>,
    _lock: File,
}

impl Writer {
    pub(crate) fn new(folder: Folder, lock: File) -> Self {
        let (table_names, derived, tables, had_summary, spared) = Default::default();
        Self { folder, table_names, derived, tables, is_reserved: false, had_summary, spared, _lock: lock }
    }

    /// From now on, a write under one of these names is dropped if it would replace a file that is not known to be damaged.
    pub fn spare(&self, names: Vec<String>) {
        *self.spared.lock().unwrap_or_else(PoisonError::into_inner) = names;
    }

    fn spares(&self, name: &Path) -> Result<bool, Error> {
        let is_named =
            self.spared.lock().unwrap_or_else(PoisonError::into_inner).iter().any(|it| name.starts_with(it));
        if !is_named || !self.has(name)? {
            return Ok(false);
        }
        let index = self.index()?;
        let has_no_checksum = index.inherited && index.files.get(name).is_none_or(Vec::is_empty);
        Ok(has_no_checksum || index.proves(name, self.checksum_of(name)?))
    }

    pub fn write(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<(), Error> {
        self.publish_for_good(self.draft(bytes)?, name.as_ref(), None)
    }

    /// As [`Self::write`] for each, but with one change of the index, which takes as long as the index is.
    pub fn write_all(&self, files: &[(PathBuf, impl AsRef<[u8]>)]) -> Result<(), Error> {
        let drafts = files.iter().map(|(name, bytes)| Ok((self.draft(bytes.as_ref())?, name.as_path())));
        self.publish_together(drafts, None)
    }

    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        self.write_json_as(USUAL_VERSION, name, value)
    }

    pub(crate) fn write_json_as(
        &self,
        version: u32,
        name: &str,
        value: &impl Serialize,
    ) -> Result<(), Error> {
        self.write(name, &self.json(version, name, value)?)?;
        if [Folder::REQUEST, Folder::CHAIN].contains(&name) {
            // Claimed only afterwards, which shows that the run had begun.
            self.amend_later(Amendment::Claim(name.into()));
        }
        Ok(())
    }

    /// Writes a file that only its owner can read, at any moment.
    pub fn write_private_json(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        let json = self.json(USUAL_VERSION, name, value)?;
        self.publish_for_good(self.draft_with_mode(&json, FOR_THE_OWNER)?, name.as_ref(), None)
    }

    /// Gives its name to a file that a library has written, at a place that begins with [`Folder::DRAFT_PREFIX`].
    pub fn publish_draft(&self, draft: &Path, name: &str) -> Result<(), Error> {
        File::open(draft).and_then(|file| file.sync_all()).map_err(self.failed(name))?;
        self.publish_for_good(
            Draft(TempPath::try_from_path(draft).map_err(self.failed(name))?),
            name.as_ref(),
            None,
        )
    }

    /// Makes a folder of its own, and those above it.
    pub fn make_folder(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.make_room(name.as_ref(), true)?;
        self.update(|index| _ = index.names.insert(top_of(name.as_ref()).into()))?;
        self.make_folders(name.as_ref())
    }

    /// Removes a file, if the name is its own. One that is not as it was written is set aside.
    pub fn remove(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_by(name.as_ref(), |name| match self.may_destroy(name, &self.index()?)? {
            true => self.unlink(name),
            false => self.set_aside(name),
        })
    }

    /// Removes a folder with all that is in it, if it is its own.
    pub fn remove_all(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_by(name.as_ref(), |name| self.remove_tree(name))
    }

    fn remove_tree(&self, name: &Path) -> Result<(), Error> {
        if !self.is_folder(name)? {
            return self.unlink(name);
        }
        self.list(name)?.iter().try_for_each(|inner| self.remove_tree(inner))?;
        self.remove_if_empty(name)
    }

    /// The same for a folder of tables. Whatever else has been put in it is set aside.
    pub fn remove_tables(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_each_of_tables([name])
    }

    /// As [`Self::remove_tables`] for each, but with one reading of the index, which takes as long as the index is.
    pub fn remove_each_of_tables(&self, names: impl IntoIterator<Item: AsRef<Path>>) -> Result<(), Error> {
        self.remove_each_by(names, |top, index| {
            if !self.is_folder(top)? || self.has(top.join(Folder::REQUEST))? {
                // With a request, it is a run that someone has put in the place of the tables.
                return self.set_aside(top);
            }
            // It has an index of its own if it had a writer of its own. That goes last.
            let inner = self.pinned_within(top)?;
            let indexes = [index, &inner.index()?];
            let is_index = inner.saved_index()?.is_some();
            inner.remove_inherited()?;
            for name in self.list(top)? {
                if !(is_index && name.ends_with(Folder::INDEX)) {
                    self.remove_proved(&name, top, indexes)?;
                }
            }
            inner.remove_index()?;
            drop(inner);
            self.remove_if_empty(top)
        })
    }

    /// Removes a folder, if it is its own and is empty.
    pub fn remove_empty(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_by(name.as_ref(), |name| self.remove_if_empty(name))
    }

    /// Removes what was made from the tables as they were.
    pub fn remove_derived(&self) -> Result<(), Error> {
        self.derived.iter().try_for_each(|name| self.remove(name))
    }

    /// Writes and syncs a file that nobody sees yet. Many threads may do so at once.
    pub(crate) fn draft(&self, bytes: &[u8]) -> Result<Draft, Error> {
        self.draft_with_mode(bytes, FOR_ALL)
    }

    /// The name is not synced.
    pub(crate) fn publish(&self, draft: Draft, name: &Path) -> Result<(), Error> {
        self.make_folders(parent_of(name))?;
        self.anchored(name, |place| Ok(draft.0.persist(place)?)).map_err(self.failed(name))
    }

    /// `after` is how many parts a tail follows.
    pub(crate) fn publish_for_good(
        &self,
        draft: Draft,
        name: &Path,
        after: Option<usize>,
    ) -> Result<(), Error> {
        self.publish_together([Ok((draft, name))], after)
    }

    fn publish_together<'n>(
        &self,
        drafts: impl IntoIterator<Item = Result<(Draft, &'n Path), Error>>,
        after: Option<usize>,
    ) -> Result<(), Error> {
        let (mut wanted, mut tops) = (Vec::new(), BTreeSet::new());
        for named in drafts {
            let (draft, name) = named?;
            if !self.spares(name)? {
                self.check_inside(name)?;
                if tops.insert(top_of(name)) {
                    self.make_room(name, top_of(name) != name)?;
                }
                wanted.push((draft, name));
            }
        }
        if wanted.is_empty() {
            return Ok(());
        }
        let parents = BTreeSet::from_iter(wanted.iter().map(|&(_, name)| parent_of(name)));
        let paths = Vec::from_iter(wanted.iter().map(|(draft, name)| [draft.path(), name]));
        let lock = self.prepare_for(&paths, after)?;
        wanted.into_iter().try_for_each(|(draft, name)| self.publish(draft, name))?;
        drop(lock);
        parents.into_iter().try_for_each(|parent| self.sync_names(parent))
    }

    /// The indexes are this folder's and that of `top`.
    fn remove_proved(&self, name: &Path, top: &Path, indexes: [&Index; 2]) -> Result<(), Error> {
        if self.is_folder(name)? && !self.has(name.join(Folder::REQUEST))? {
            self.list(name)?.iter().try_for_each(|name| self.remove_proved(name, top, indexes))?;
            return self.remove_if_empty(name);
        }
        let (inner, checksum) = (name.strip_prefix(top).unwrap_or(name), self.checksum_of(name)?);
        let is_draft = inner.to_string_lossy().starts_with(Folder::DRAFT_PREFIX);
        if is_draft || indexes[0].proves(name, checksum) || indexes[1].proves(inner, checksum) {
            self.unlink(name)
        } else {
            self.set_aside(name)
        }
    }

    /// Comes before the top of a name is claimed. It was free when the command began, but someone may have taken it since.
    pub(crate) fn make_room(&self, name: &Path, is_folder: bool) -> Result<(), Error> {
        self.check_inside(name)?;
        let top = top_of(name);
        if self.has(top)?
            && !self.owns(top)?
            && !(self.is_folder(top)? == is_folder && self.is_vacant(top)?)
        {
            self.set_aside(top)?;
        }
        Ok(())
    }

    fn remove_by(&self, name: &Path, remove: impl Fn(&Path) -> Result<(), Error>) -> Result<(), Error> {
        self.remove_each_by([name], |name, _| remove(name))
    }

    fn remove_each_by(
        &self,
        names: impl IntoIterator<Item: AsRef<Path>>,
        remove: impl Fn(&Path, &Index) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut index, mut parents) = (None, BTreeSet::new());
        let removal = names.into_iter().try_for_each(|name| {
            let name = name.as_ref();
            self.check_inside(name)?;
            // Most of a chain's runs never come to its folder, and for those the index need not be read.
            if !self.has(name).unwrap_or(true) {
                return Ok(());
            }
            let index = match &mut index {
                Some(index) => index,
                none => none.insert(self.index()?),
            };
            if index.owns(name) {
                parents.insert(parent_of(name).to_owned());
                remove(name, index)?;
                if !self.has(name)? {
                    self.amend_later(Amendment::Unlist(name.into()));
                }
            }
            Ok(())
        });
        // Or a power cut could leave the file, and nothing to show whose it is. With no journal, the name could even
        // come back in place of a later file's, which has been given its inode.
        removal.and(parents.iter().try_for_each(|parent| self.sync_names(parent)))?;
        if parents.contains(Path::new("")) { self.amend_now() } else { Ok(()) }
    }

    fn check_inside(&self, name: &Path) -> Result<(), Error> {
        let is_inside = name.components().all(|part| matches!(part, Component::Normal(_)));
        if is_inside && name.file_name().is_some() { Ok(()) } else { Err(Error::Outside(name.into())) }
    }

    fn json(&self, format: u32, name: &str, value: &impl Serialize) -> Result<Vec<u8>, Error> {
        let file = Versioned { format, contents: value };
        let text = serde_json::to_string_pretty(&file).map_err(self.failed(name))?;
        Ok((text + "\n").into_bytes())
    }

    fn draft_with_mode(&self, bytes: &[u8], mode: u32) -> Result<Draft, Error> {
        let write = || -> io::Result<Draft> {
            let mut file = self.empty_draft(mode)?;
            file.write_all(bytes)?;
            file.as_file().sync_data()?;
            Ok(Draft(file.into_temp_path()))
        };
        write().map_err(Error::at(self.path()))
    }
}

impl Folder {
    /// The same folder, in which [`Folder::replace`] writes nothing once the run has ended or been resumed. What was made
    /// from some of its rows would pass for all.
    pub fn as_it_stands(&self) -> Result<Self, Error> {
        let mut folder = self.clone();
        folder.summary_seen = Some(self.summary()?.into());
        Ok(folder)
    }

    /// Whether that has happened.
    pub fn has_moved_on(&self) -> Result<bool, Error> {
        self.summary_seen.as_deref().map_or(Ok(false), |seen| Ok(self.summary()? != *seen))
    }

    fn check_not_moved_on(&self) -> Result<(), Error> {
        if self.has_moved_on()? { Err(Error::InUse(self.path().into())) } else { Ok(()) }
    }

    /// Writes a file that is made from the others, such as a report. It needs no lock, so a run may be going on.
    pub fn replace<E: From<Error>>(
        &self,
        name: &str,
        fill: impl FnOnce(&mut dyn Write) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut out = BufWriter::new(self.empty_draft(FOR_ALL).map_err(self.failed(name))?);
        fill(&mut out)?;
        let draft = out.into_inner().map_err(|error| self.failed(name)(error.into_error()))?;
        draft.as_file().sync_data().map_err(self.failed(name))?;
        self.check_free(name)?;
        self.check_not_moved_on()?;
        let lock = self.prepare_for(&[[draft.path(), name.as_ref()]], None)?;
        // A summary gets its name under the same lock.
        self.check_not_moved_on()?;
        draft.persist(self.place(name)).map_err(self.failed(name))?;
        drop(lock);
        Ok(self.sync_names("")?)
    }

    pub(crate) fn unlink(&self, name: &Path) -> Result<(), Error> {
        unless_absent(self.anchored(name, |place| fs::remove_file(place)))
            .map(drop)
            .map_err(self.failed(name))
    }

    pub(crate) fn remove_if_empty(&self, name: &Path) -> Result<(), Error> {
        // With no journal, a folder whose removal is not synced goes on claiming the blocks that later ones are given.
        // Some file systems cannot sync a removed folder, and need not.
        let folder = File::open(self.place(name).join("."));
        let sync = |(): &()| _ = folder.and_then(|folder| folder.sync_all());
        match unless_absent(self.anchored(name, |place| fs::remove_dir(place)).inspect(sync)) {
            Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::ResourceBusy) => {
                Ok(())
            }
            removed => removed.map(drop).map_err(self.failed(name)),
        }
    }

    pub(crate) fn make_folders(&self, name: &Path) -> Result<(), Error> {
        if name.as_os_str().is_empty() || self.place(name).is_dir() {
            return Ok(());
        }
        self.make_folders(parent_of(name))?;
        match self.anchored(name, |place| fs::create_dir(place)) {
            // A report's files are written side by side.
            Err(_) if self.is_folder(name)? => {}
            made => made.map_err(self.failed(name))?,
        }
        // Itself first. With no journal, its name could otherwise lead to the inode of a file that has been removed.
        self.sync_names(name)?;
        self.sync_names(parent_of(name))
    }

    pub(crate) fn empty_draft(&self, mode: u32) -> io::Result<NamedTempFile> {
        let mut draft = tempfile::Builder::new();
        draft.prefix(Self::DRAFT_PREFIX).permissions(Permissions::from_mode(mode)).tempfile_in(self.place(""))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // None of them is needed for a right answer.
        if self.is_reserved {
            self.amend_now().ok();
        }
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

pub(crate) fn parent_of(name: &Path) -> &Path {
    name.parent().unwrap_or(Path::new(""))
}
