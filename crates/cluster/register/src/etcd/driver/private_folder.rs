//! The folder with a member's certificates and sockets, which only its owner may enter. Each member gets a new one.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;

use rustix::fs::{MemfdFlags, memfd_create};
use tidewarp_credentials::{AUTHORITY_FILE, CERTIFICATE_FILE};

pub(super) struct PrivateFolder {
    pub path: PathBuf,
    pub descriptor: Arc<File>,
    /// Whoever has it can act as a machine, and disks are handed on. So it is a file in memory, which the member inherits.
    key: File,
}

impl PrivateFolder {
    pub fn prepare(path: PathBuf, [authority, certificate, secret]: &[String; 3]) -> io::Result<Self> {
        let mut key = File::from(memfd_create("tidewarp-etcd", MemfdFlags::empty())?);
        key.write_all(secret.as_bytes())?;
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        fs::write(path.join(AUTHORITY_FILE), authority)?;
        fs::write(path.join(CERTIFICATE_FILE), certificate)?;
        Ok(Self { descriptor: File::open(&path)?.into(), path, key })
    }

    pub fn key_path(&self) -> String {
        format!("/proc/self/fd/{}", self.key.as_raw_fd())
    }
}
