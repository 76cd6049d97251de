//! Which names in a folder are the program's own. Only those are ever used, and what they hold is destroyed only if
//! the index shows that it is still what the program wrote.

use std::fs;
use std::path::Path;

use crate::folder::unless_absent;
use crate::index::Index;
use crate::{Error, Folder};

/// Any of these shows that a folder holds a run, so they are never anyone else's.
pub(crate) const RUN_FILES: [&str; 3] = [Folder::REQUEST, Folder::SUMMARY, Folder::CHAIN];

impl Index {
    pub(crate) fn owns(&self, name: &Path) -> bool {
        let top = top_of(name);
        is_run_file(top) || self.inherited || self.names.contains(top)
    }
}

impl Folder {
    /// Whether the program made what has this name, or the folder at the top that it is in.
    pub fn owns(&self, name: impl AsRef<Path>) -> Result<bool, Error> {
        Ok(self.index()?.owns(name.as_ref()))
    }

    /// Refuses a name that holds something of someone else's.
    pub fn check_free(&self, name: &str) -> Result<(), Error> {
        if self.owns(name)? || self.is_vacant(name.as_ref())? || self.is_proved(name.as_ref())? {
            return Ok(());
        }
        Err(Error::Taken(self.path().join(name)))
    }

    /// Whether there is nothing to lose under this name.
    pub fn is_vacant(&self, name: &Path) -> Result<bool, Error> {
        match self.metadata(name)? {
            Some(found) if found.is_dir() => self.list(name)?.iter().try_fold(true, |is_vacant, inner| {
                Ok(is_vacant && if self.is_folder(inner)? { self.is_vacant(inner)? } else { is_draft(inner) })
            }),
            found => Ok(found.is_none_or(|file| file.is_file() && file.len() == 0)),
        }
    }

    /// Refuses a symbolic link at or under this name. In a folder from elsewhere, one could lead anywhere.
    pub fn check_no_links(&self, name: impl AsRef<Path>) -> Result<(), Error> {
        match self.metadata(name.as_ref())? {
            Some(found) if found.is_symlink() => Err(Error::Link(self.path().join(name))),
            Some(found) if found.is_dir() => {
                self.list(name)?.iter().try_for_each(|it| self.check_no_links(it))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn is_folder(&self, name: &Path) -> Result<bool, Error> {
        Ok(self.metadata(name)?.is_some_and(|found| found.is_dir()))
    }

    pub(crate) fn metadata(&self, name: &Path) -> Result<Option<fs::Metadata>, Error> {
        unless_absent(self.place(name).symlink_metadata()).map_err(self.failed(name))
    }
}

pub(crate) fn is_run_file(name: &Path) -> bool {
    RUN_FILES.iter().any(|file| name == Path::new(file))
}

pub(crate) fn top_of(name: &Path) -> &Path {
    name.iter().next().map_or(name, Path::new)
}

pub(crate) fn is_draft(name: &Path) -> bool {
    name.file_name().is_some_and(|name| name.to_string_lossy().starts_with(Folder::DRAFT_PREFIX))
}
