//! A file that is in the way is kept, unless it is proved to be the program's own.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{MutexGuard, PoisonError};

use crate::index::{Checksum, Index};
use crate::names::{is_run_file, top_of};
use crate::writer::parent_of;
use crate::{Error, Folder};

/// A file that was in the way, and is not known to be the run's.
#[derive(Debug)]
pub struct SetAside {
    pub from: PathBuf,
    pub to: PathBuf,
}

impl Folder {
    /// Moves a file out of the way. [`Folder::take_set_aside`] tells of it.
    pub fn set_aside(&self, name: &Path) -> Result<(), Error> {
        self.set_aside_by(name, |from, to| fs::rename(from, to))
    }

    /// What has been set aside since the last call, for the user to be told.
    pub fn take_set_aside(&self) -> Vec<SetAside> {
        std::mem::take(&mut self.moves())
    }

    /// Refuses a link in what any write may touch, whatever its name.
    pub fn check_own_places(&self) -> Result<(), Error> {
        [Self::INDEX, Self::SET_ASIDE].iter().try_for_each(|name| self.check_no_links(name))
    }

    /// Comes just before each of these drafts takes the name beside it. Gives the lock on the index, to hold until they have.
    pub(crate) fn prepare_for(&self, drafts: &[[&Path; 2]], after: Option<usize>) -> Result<File, Error> {
        let mut names = Vec::new();
        for &[draft, name] in drafts {
            names.push((name, Checksum::of_file(draft).map_err(self.failed(name))?));
        }
        let (index, lock) = self.update(|index| {
            for &(name, checksum) in &names {
                if !is_run_file(name) {
                    index.names.insert(top_of(name).into());
                }
                index.list(name, checksum, after);
            }
        })?;
        for (name, _) in names {
            match self.metadata(name)? {
                _ if self.may_destroy(name, &index)? => {}
                Some(found) if found.is_file() => self.keep_a_copy(name)?,
                _ => self.set_aside(name)?,
            }
        }
        Ok(lock)
    }

    /// The file keeps its name until it is replaced, since the command may be killed first.
    pub fn keep_a_copy(&self, name: &Path) -> Result<(), Error> {
        self.set_aside_by(name, |from, to| {
            fs::hard_link(from, to).or_else(|_| fs::copy(from, to).and_then(|_| File::open(to)?.sync_all()))
        })
    }

    /// Whether nothing of anyone else's would be lost with what has this name.
    pub(crate) fn may_destroy(&self, name: &Path, index: &Index) -> Result<bool, Error> {
        Ok(index.proves(name, self.checksum_of(name)?) || self.is_vacant(name)? && !self.is_folder(name)?)
    }

    fn set_aside_by(&self, name: &Path, keep: impl Fn(&Path, &Path) -> io::Result<()>) -> Result<(), Error> {
        let mut to = Path::new(Self::SET_ASIDE).join(name);
        self.make_folders(parent_of(&to))?;
        // `report` does not lock the results, so another command may be about to take the same name.
        let lock = File::open(self.place(Self::SET_ASIDE)).and_then(|folder| folder.lock().map(|()| folder));
        let _lock = lock.map_err(self.failed(Self::SET_ASIDE))?;
        while self.has(&to)? {
            to.as_mut_os_string().push("~");
        }
        self.anchored(name, |from| self.anchored(&to, |to| keep(from, to))).map_err(self.failed(name))?;
        self.sync_names(parent_of(&to))?;
        self.moves().push(SetAside { from: self.path().join(name), to: self.path().join(to) });
        Ok(())
    }

    fn moves(&self) -> MutexGuard<'_, Vec<SetAside>> {
        self.set_aside.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn files_can_be_set_aside_at_the_same_moment() {
        for _ in 0..200 {
            let (place, names) = (tempfile::tempdir().unwrap(), ["a", "b", "c", "d"]);
            let (folder, start) = (&Folder::at(place.path()), &Barrier::new(names.len()));
            std::thread::scope(|scope| {
                for name in names {
                    scope.spawn(move || {
                        fs::write(folder.place(name), name).unwrap();
                        start.wait();
                        folder.set_aside(name.as_ref()).unwrap();
                    });
                }
            });
        }
    }

    #[test]
    fn a_file_that_several_commands_replace_at_once_is_kept() {
        for _ in 0..200 {
            let (place, start) = (tempfile::tempdir().unwrap(), Barrier::new(4));
            let [users, draft] = ["report.html", "draft"].map(|name| place.path().join(name));
            fs::write(&users, "mine").unwrap();
            fs::write(&draft, "new").unwrap();
            let replace = || {
                start.wait();
                Folder::at(place.path()).prepare_for(&[[&draft, "report.html".as_ref()]], None).unwrap();
            };
            std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(replace))));
            assert_eq!(fs::read(place.path().join("set-aside/report.html")).unwrap(), b"mine");
        }
    }
}
