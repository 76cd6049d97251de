//! The member listens only in its private folder. Callers who have passed a gate are joined to it there.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::UnixStream;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::gate::Caller;

/// etcd wants even a socket's name to look like `host:port`.
pub(super) const CLIENT_SOCKET: &str = "clients:0";
pub(super) const PEER_SOCKET: &str = "peers:0";
const RELAY_BYTES: usize = 16 << 10;
/// Members in touch are never silent for so long. One that joins would wait for ever on a member that hangs.
const LONGEST_PEER_SILENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct MemberSockets {
    /// That of the latest member.
    private_folder: Mutex<Option<Arc<File>>>,
}

impl MemberSockets {
    pub fn move_to(&self, private_folder: Arc<File>) {
        *self.private_folder.lock().unwrap() = Some(private_folder);
    }

    pub async fn join_client(&self, mut caller: Caller) -> io::Result<()> {
        let mut member = self.connect(CLIENT_SOCKET).await?;
        copy_bidirectional_with_sizes(&mut caller, &mut member, RELAY_BYTES, RELAY_BYTES).await.map(drop)
    }

    pub async fn join_peer(&self, caller: Caller) -> io::Result<()> {
        let (from_member, to_member) = self.connect(PEER_SOCKET).await?.into_split();
        let ((from_caller, to_caller), traffic) = (tokio::io::split(caller), Notify::new());
        let silence = async { while timeout(LONGEST_PEER_SILENCE, traffic.notified()).await.is_ok() {} };
        tokio::select! {
            biased;
            ended = carry(from_caller, to_member, &traffic) => ended,
            ended = carry(from_member, to_caller, &traffic) => ended,
            () = silence => Ok(()),
        }
    }

    async fn connect(&self, socket: &str) -> io::Result<UnixStream> {
        let folder = self.private_folder.lock().unwrap().clone().ok_or(io::ErrorKind::NotFound)?;
        UnixStream::connect(path(&folder, socket)).await
    }
}

pub(super) fn has_listener(private_folder: &File) -> bool {
    std::os::unix::net::UnixStream::connect(path(private_folder, PEER_SOCKET)).is_ok()
}

/// A socket's path may have only 107 bytes, and the folder's own could be longer.
fn path(private_folder: &File, socket: &str) -> String {
    format!("/proc/self/fd/{}/{socket}", private_folder.as_raw_fd())
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    traffic: &Notify,
) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(RELAY_BYTES);
    while from.read_buf(&mut bytes).await? > 0 {
        traffic.notify_one();
        to.write_all(&bytes).await?;
        to.flush().await?;
        bytes.clear();
    }
    to.shutdown().await
}
