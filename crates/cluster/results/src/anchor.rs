//! Keeps a change within its folder, even if someone puts a symbolic link there while a command runs.

use std::fs::File;
use std::io;
use std::path::Path;

use tidewarp_process::{open_beneath, path_through};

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

    pub(crate) fn open_folder(&self, name: &Path) -> io::Result<File> {
        open_beneath(&self.place("."), name)
    }
}
