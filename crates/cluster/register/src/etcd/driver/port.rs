//! The supervisor's port, under mutual TLS. It carries two things, told apart in the handshake.
//!
//! - Supervisors swap reports, with a connection for each swap. Those whose members serve hardly
//!   speak, so there is no link worth keeping up.
//! - etcd's clients are joined to the member. etcd could listen for them itself, but it waits for
//!   ever on any number of strangers who never finish a handshake.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Once};

use serde::{Deserialize, Serialize};
use tidewarp_credentials::{Credentials, node_name};
use tidewarp_format::SUPERVISOR_REPORT;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::CLIENT_SOCKET;
use crate::etcd::supervisor::Report;

const RELAY_BYTES: usize = 16 << 10;

/// One who has shown a certificate.
pub(super) type Caller = tokio_rustls::server::TlsStream<TcpStream>;

pub(super) struct Port {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    pub fingerprint: u64,
    private_folder: File,
    warned: Once,
}

/// Hosts are named by their positions, which mean nothing to a holder of a different list.
#[derive(Serialize, Deserialize)]
struct Envelope {
    fingerprint: u64,
    report: Report,
}

impl Port {
    pub fn new(credentials: &Credentials, fingerprint: u64, private_folder: File) -> Self {
        let mut server = Arc::unwrap_or_clone(credentials.node_server());
        server.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Self {
            connector: credentials.node_client().into(),
            acceptor: Arc::new(server).into(),
            fingerprint,
            private_folder,
            warned: Once::new(),
        }
    }

    pub async fn ask(&self, address: &str, ours: Report) -> io::Result<Report> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        self.swap(self.connector.connect(node_name(), socket).await?, ours).await
    }

    pub async fn admit(&self, socket: TcpStream) -> io::Result<Caller> {
        socket.set_nodelay(true)?;
        self.acceptor.accept(socket).await
    }

    pub fn wants_etcd(caller: &Caller) -> bool {
        caller.get_ref().1.alpn_protocol().is_some()
    }

    pub async fn join_to_member(&self, mut caller: Caller) -> io::Result<()> {
        // A socket's path may have only 107 bytes, and the folder's own could be longer.
        let path = format!("/proc/self/fd/{}/{CLIENT_SOCKET}", self.private_folder.as_raw_fd());
        let mut member = UnixStream::connect(path).await?;
        copy_bidirectional_with_sizes(&mut caller, &mut member, RELAY_BYTES, RELAY_BYTES).await.map(drop)
    }

    pub async fn swap(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        report: Report,
    ) -> io::Result<Report> {
        let body = SUPERVISOR_REPORT.pack(&Envelope { fingerprint: self.fingerprint, report });
        let length = u16::try_from(body.len()).map_err(io::Error::other)?;
        stream.write_all(&[&length.to_be_bytes()[..], &body].concat()).await?;
        stream.flush().await?;

        let mut body = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut body).await?;
        let theirs: Envelope = SUPERVISOR_REPORT.unpack(&body).map_err(|unreadable| {
            self.warned.call_once(|| {
                tracing::warn!("another host's {unreadable}; for etcd, such a host counts as down")
            });
            io::Error::other(unreadable)
        })?;
        if theirs.fingerprint != self.fingerprint {
            return Err(io::Error::other("its list of hosts begins differently"));
        }
        Ok(theirs.report)
    }
}
