//! The folder with the member's certificates and sockets, which only its owner may enter.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::process::Stdio;

use rustix::fs::{MemfdFlags, memfd_create};
use tidewarp_credentials::{AUTHORITY_FILE, CERTIFICATE_FILE};

use super::process::remove_folder;
use super::room::{MEMORY, Room};
use crate::{Error, Result};

pub(super) struct PrivateFolder {
    room: Room,
    /// Whoever has it can act as a machine, and disks are handed on. So it is a file in memory, which the member inherits.
    key: File,
    /// A folder in memory goes with its agent, and cannot show the next that the member still runs. So that member holds
    /// one of the ports that the next must take.
    port: Option<TcpListener>,
}

impl PrivateFolder {
    /// A disk that is full or read-only may hold the last copy of a piece, so its agent must start even so.
    pub fn prepare(on_disk: &Path, keys: &[String; 3], port: Option<&TcpListener>) -> Result<Self> {
        let [authority, certificate, secret] = keys;
        let mut key =
            File::from(memfd_create("tidewarp-etcd", MemfdFlags::empty()).map_err(Error::unreachable)?);
        key.write_all(secret.as_bytes()).map_err(Error::unreachable)?;
        let fill = |folder: &Path| {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            fs::write(folder.join(AUTHORITY_FILE), authority)?;
            fs::write(folder.join(CERTIFICATE_FILE), certificate)
        };
        let Err(refusal) = remove_folder(on_disk).and_then(|()| fill(on_disk)).map_err(Error::at(on_disk))
        else {
            return Ok(Self { room: Room::Disk(on_disk.into()), key, port: None });
        };
        let Ok(room) = Room::in_memory() else { return Err(refusal) };
        fill(room.path()).map_err(Error::at(room.path()))?;
        tracing::warn!("{refusal}; so the certificates and sockets of etcd are kept in {MEMORY}");
        Ok(Self {
            room,
            key,
            port: port.map(TcpListener::try_clone).transpose().map_err(Error::unreachable)?,
        })
    }

    pub fn key_path(&self) -> String {
        format!("/proc/self/fd/{}", self.key.as_raw_fd())
    }

    pub fn path(&self) -> &Path {
        self.room.path()
    }

    pub fn open(&self) -> Result<File> {
        File::open(self.path()).map_err(Error::at(self.path()))
    }

    /// The member never reads it.
    pub fn members_input(&self) -> io::Result<Stdio> {
        self.port.as_ref().map_or(Ok(Stdio::null()), |port| Ok(OwnedFd::from(port.try_clone()?).into()))
    }
}
