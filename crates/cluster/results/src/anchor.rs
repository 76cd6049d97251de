//! Keeps a change within its folder, even if someone puts a symbolic link there while a command runs.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, open, openat};

use crate::Folder;
use crate::writer::parent_of;

impl Folder {
    /// Gives `change` a path to this name that leads through no link in the folder. The name itself may be one.
    pub(crate) fn anchored<T>(
        &self,
        name: &Path,
        change: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let parent = self.open_folder(parent_of(name))?;
        change(&path_through(&parent).join(name.file_name().unwrap_or_default()))
    }

    /// Opens a folder in this one a step at a time, and fails at a link. The handle serves only to lead there.
    pub(crate) fn open_folder(&self, name: &Path) -> io::Result<File> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let step = |folder, inner| openat(folder, inner, flags | OFlags::NOFOLLOW, Mode::empty());
        Ok(name.iter().try_fold(open(self.place("."), flags, Mode::empty())?, step)?.into())
    }
}

pub(crate) fn path_through(handle: &File) -> PathBuf {
    format!("/proc/self/fd/{}", handle.as_raw_fd()).into()
}
