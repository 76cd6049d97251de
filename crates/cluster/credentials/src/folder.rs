//! The files of a credentials folder.

use std::fs::{self, DirBuilder, OpenOptions};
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
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.map_err(|cause| Error::File { path: folder.to_owned(), cause })?;
    files.iter().try_for_each(|(name, text)| {
        let path = folder.join(name);
        write_private(&path, text).map_err(|cause| Error::File { path, cause })
    })
}

fn write_private(path: &Path, text: &str) -> io::Result<()> {
    OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?.write_all(text.as_bytes())
}
