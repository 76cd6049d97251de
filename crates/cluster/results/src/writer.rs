//! How files come to be in a folder all at once or not at all, and how they leave it.

use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::ops::Deref;
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path};
use std::sync::Mutex;

use serde::Serialize;
use tempfile::{NamedTempFile, TempPath};

use crate::checksums::CHECKSUMS;
use crate::folder::{Versioned, unless_absent};
use crate::marks::top_of;
use crate::tables::Tables;
use crate::{Error, Folder};

/// Of the JSON files that need no later one, so that earlier builds can read them.
pub(crate) const USUAL_VERSION: u32 = 1;
const FOR_ALL: u32 = 0o666;
const FOR_THE_OWNER: u32 = 0o600;

/// A results folder that no other command can write to while this lives. It replaces and removes only what it
/// [owns](Folder::owns), and keeps to the folder if that is moved.
#[derive(Debug)]
pub struct Writer {
    folder: Folder,
    pub(crate) table_names: Vec<String>,
    pub(crate) derived: Vec<String>,
    pub(crate) tables: Mutex<Tables>,
    _lock: File,
}

impl Writer {
    pub(crate) fn new(folder: Folder, lock: File) -> Self {
        Self { folder, table_names: Vec::new(), derived: Vec::new(), tables: Mutex::default(), _lock: lock }
    }

    pub fn write(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<(), Error> {
        self.publish_for_good(self.draft(bytes)?, name.as_ref())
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
        // A run's files are marked only afterwards, which shows that the run had begun.
        self.mark(name.as_ref())
    }

    /// Writes a file that only its owner can read, at any moment.
    pub fn write_private_json(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        let json = self.json(USUAL_VERSION, name, value)?;
        self.publish_for_good(self.draft_with_mode(&json, FOR_THE_OWNER)?, name.as_ref())
    }

    /// Gives its name to a file that a library has written, at a place that begins with [`Folder::DRAFT_PREFIX`].
    pub fn publish_draft(&self, draft: &Path, name: &str) -> Result<(), Error> {
        File::open(draft).and_then(|file| file.sync_all()).map_err(self.failed(name))?;
        self.publish_for_good(
            Draft(TempPath::try_from_path(draft).map_err(self.failed(name))?),
            name.as_ref(),
        )
    }

    /// Makes a folder of its own, and those above it.
    pub fn make_folder(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.claim(name.as_ref(), true)?;
        self.make_folders(name.as_ref())
    }

    /// Removes a file, if the name is its own. One that is not as it was written is set aside.
    pub fn remove(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_by(name.as_ref(), |_, name| match self.may_destroy(name)? {
            true => self.unlink(name),
            false => self.set_aside(name),
        })
    }

    /// Removes a folder with all that is in it, if it is its own.
    pub fn remove_all(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_by(name.as_ref(), |_, name| match self.is_folder(name)? {
            true => fs::remove_dir_all(self.place(name)).map_err(self.failed(name)),
            false => self.unlink(name),
        })
    }

    /// The same for a folder of tables. Whatever else has been put in it is set aside.
    pub fn remove_tables(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_by(name.as_ref(), |_, name| self.remove_proved(name, name))
    }

    /// Removes a folder, if it is its own and is empty.
    pub fn remove_empty(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        self.remove_by(name.as_ref(), Self::remove_if_empty)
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
        self.claim(name, top_of(name) != name)?;
        self.make_folders(parent_of(name))?;
        draft.0.persist(self.place(name)).map_err(self.failed(name))
    }

    pub(crate) fn unlink(&self, name: &Path) -> Result<(), Error> {
        unless_absent(fs::remove_file(self.place(name))).map(drop).map_err(self.failed(name))
    }

    pub(crate) fn remove_if_empty(&self, name: &Path) -> Result<(), Error> {
        match unless_absent(fs::remove_dir(self.place(name))) {
            Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::ResourceBusy) => {
                Ok(())
            }
            removed => removed.map(drop).map_err(self.failed(name)),
        }
    }

    fn publish_for_good(&self, draft: Draft, name: &Path) -> Result<(), Error> {
        self.claim(name, top_of(name) != name)?;
        self.prepare_for(draft.path(), name)?;
        self.publish(draft, name)?;
        self.sync_names(parent_of(name))
    }

    /// The folder `top` has a list of its own if it had a writer of its own. That goes last.
    fn remove_proved(&self, name: &Path, top: &Path) -> Result<(), Error> {
        let (inner, list) = (name.strip_prefix(top).unwrap_or(name), top.join(CHECKSUMS));
        // With a request, it is a run that someone has put in the place of the tables.
        if self.is_folder(name)? && !self.has(name.join(Folder::REQUEST))? {
            let mut names = self.list(name)?;
            names.sort_by_key(|name| *name == list);
            names.iter().try_for_each(|name| self.remove_proved(name, top))?;
            self.remove_if_empty(name)
        } else if name == list
            || inner.to_string_lossy().starts_with(Folder::DRAFT_PREFIX)
            || self.is_proved(name)?
            || name != top && self.within(top).is_proved(inner)?
        {
            self.unlink(name)
        } else {
            self.set_aside(name)
        }
    }

    /// Makes the top of a name its own. It was free when the command began, but someone may have taken it since.
    fn claim(&self, name: &Path, is_folder: bool) -> Result<(), Error> {
        self.check_inside(name)?;
        let top = top_of(name);
        if !self.owns(top)? {
            if self.has(top)? && !(self.is_folder(top)? == is_folder && self.is_vacant(top)?) {
                self.set_aside(top)?;
            }
            self.mark(top)?;
        }
        Ok(())
    }

    fn remove_by(
        &self,
        name: &Path,
        remove: impl Fn(&Self, &Path) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.check_inside(name)?;
        if self.owns(name)? && self.has(name)? {
            remove(self, name)?;
            if top_of(name) == name && !self.has(name)? {
                // Or a power cut could leave the file without its mark.
                self.sync_names("")?;
                self.unmark(name)?;
            }
        }
        Ok(())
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
        self.check_own_places()?;
        self.mark(name.as_ref())?;
        self.prepare_for(draft.path(), name.as_ref())?;
        draft.persist(self.place(name)).map_err(self.failed(name))?;
        Ok(self.sync_names("")?)
    }

    pub(crate) fn make_folders(&self, name: &Path) -> Result<(), Error> {
        if name.as_os_str().is_empty() || self.place(name).is_dir() {
            return Ok(());
        }
        self.make_folders(parent_of(name))?;
        match fs::create_dir(self.place(name)) {
            // A report's files are written side by side.
            Err(_) if self.is_folder(name)? => {}
            made => made.map_err(self.failed(name))?,
        }
        self.sync_names(name)?;
        self.sync_names(parent_of(name))
    }

    fn empty_draft(&self, mode: u32) -> io::Result<NamedTempFile> {
        let mut draft = tempfile::Builder::new();
        draft.prefix(Self::DRAFT_PREFIX).permissions(Permissions::from_mode(mode)).tempfile_in(self.place(""))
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
