//! The files of a credentials folder.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use crate::Error;

pub const AUTHORITY_FILE: &str = "ca.crt";
pub(crate) const AUTHORITY_KEY_FILE: &str = "ca.key";
pub const CERTIFICATE_FILE: &str = "node.crt";
pub const KEY_FILE: &str = "node.key";
pub const TOKEN_FILE: &str = "token";

pub(crate) fn read(folder: &Path, name: &str) -> Result<String, Error> {
    let path = folder.join(name);
    fs::read_to_string(&path).map_err(|cause| Error::File { path, cause })
}

/// Writes files that only their owner can read, and none of them if any is already there.
pub(crate) fn write(folder: &Path, files: &[(&str, &str)]) -> Result<(), Error> {
    if files.iter().any(|(name, _)| folder.join(name).symlink_metadata().is_ok()) {
        return Err(Error::Exists(folder.to_owned()));
    }
    let in_folder = |cause| Error::File { path: folder.to_owned(), cause };
    let whole = std::path::absolute(folder).map_err(in_folder)?;
    let new_folders = whole.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(in_folder)?;
    files.iter().try_for_each(|(name, text)| {
        let path = folder.join(name);
        write_private(&path, text).map_err(|cause| Error::File { path, cause })
    })?;
    whole.ancestors().take(new_folders + 1).try_for_each(sync_folder).map_err(in_folder)
}

/// One that may be written in but not read cannot be synced.
fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        opened => opened?.sync_all(),
    }
}

fn write_private(path: &Path, text: &str) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
}
