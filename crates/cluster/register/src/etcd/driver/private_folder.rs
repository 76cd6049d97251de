//! The folder with the member's keys and its sockets, which only its owner may enter.

use std::fs::File;
use std::io;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Stdio;

use tidewarp_credentials::Credentials;

use super::process::remove_folder;
use super::room::{MEMORY, Room};
use crate::{Error, Result};

pub(super) struct PrivateFolder {
    room: Room,
    /// A folder in memory goes with its agent, and cannot show the next that the member still runs. So that member holds
    /// one of the ports that the next must take.
    port: Option<TcpListener>,
}

impl PrivateFolder {
    /// A disk that is full or read-only may hold the last copy of a piece, so its agent must start even so.
    pub fn prepare(on_disk: &Path, credentials: &Credentials, port: Option<&TcpListener>) -> Result<Self> {
        let cleared = remove_folder(on_disk).map_err(Error::at(on_disk));
        let Err(refusal) = cleared.and_then(|()| Ok(credentials.save(on_disk)?)) else {
            return Ok(Self { room: Room::Disk(on_disk.into()), port: None });
        };
        let Ok(room) = Room::in_memory() else { return Err(refusal) };
        credentials.save(room.path())?;
        tracing::warn!("{refusal}; so the keys and sockets of etcd are kept in {MEMORY}");
        Ok(Self { room, port: port.map(TcpListener::try_clone).transpose().map_err(Error::unreachable)? })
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
