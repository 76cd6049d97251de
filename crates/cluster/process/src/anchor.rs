//! Keeps a change within a folder, even if someone puts a symbolic link into that folder meanwhile.

use std::fs::{DirBuilder, File};
use std::io;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, open, openat};

/// Opens a folder under `root` a step at a time, and fails at a link. The handle serves only to lead there.
pub fn open_beneath(root: &Path, inner: &Path) -> io::Result<File> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let step = |folder, name| openat(folder, name, flags | OFlags::NOFOLLOW, Mode::empty());
    Ok(inner.iter().try_fold(open(root, flags, Mode::empty())?, step)?.into())
}

/// Leads to what the handle has open, for as long as it is open.
pub fn path_through(handle: &File) -> PathBuf {
    format!("/proc/self/fd/{}", handle.as_raw_fd()).into()
}

/// A folder that is looked up anew for each change, since it may be removed or replaced while a process runs.
#[derive(Clone, Debug)]
pub struct Place {
    pub path: PathBuf,
    /// An operator may link a folder to another disk. But in a results folder, a link may be another user's.
    pub follows_links: bool,
}

/// A path to a [`Place`], which is good while this lives.
pub struct Entered {
    path: PathBuf,
    _handle: Option<File>,
}

impl Place {
    pub fn join(&self, name: &str) -> Self {
        Self { path: self.path.join(name), ..*self }
    }

    pub fn enter(&self) -> io::Result<Entered> {
        let handle = (!self.follows_links).then(|| open_beneath(".".as_ref(), &self.path)).transpose()?;
        Ok(Entered { path: handle.as_ref().map_or_else(|| self.path.clone(), path_through), _handle: handle })
    }

    /// Makes the folder and those above it, for their owner alone.
    pub fn make(&self) -> io::Result<Entered> {
        if let (Some(above), Some(name), false) =
            (self.path.parent(), self.path.file_name(), self.path.is_dir())
        {
            let above = Self { path: above.into(), ..*self }.make()?;
            DirBuilder::new().recursive(true).mode(0o700).create(above.join(name))?;
        }
        self.enter()
    }
}

impl<P: Into<PathBuf> + AsRef<Path>> From<P> for Place {
    fn from(path: P) -> Self {
        Self { path: path.into(), follows_links: true }
    }
}

impl Deref for Entered {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}
