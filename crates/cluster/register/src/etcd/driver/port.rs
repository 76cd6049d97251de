//! The supervisor's port, under mutual TLS. It carries two things, told apart in the handshake.
//!
//! - Supervisors swap reports, with a connection for each swap. Those whose members serve hardly
//!   speak, so there is no link worth keeping up.
//! - etcd's clients are joined to the member, unless the name that they dial is another cluster's.

use std::io;
use std::sync::{Arc, Once};

use rustls::ServerConfig;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tidewarp_credentials::{Credentials, node_name};
use tidewarp_format::SUPERVISOR_REPORT;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::gate::Caller;
use super::hosts::{Host, name_of, position_of};
use super::postscript::Postscript;
use crate::etcd::supervisor::Report;

/// Ends the name by which a client says whose etcd it wants.
const NAME_SUFFIX: &str = ".etcd.tidewarp.invalid";

pub(super) struct Port {
    connector: TlsConnector,
    pub server: Arc<ServerConfig>,
    pub fingerprint: u64,
    hosts: Vec<Host>,
    warned: Once,
}

/// Its hosts go by [their names](name_of).
#[derive(Serialize, Deserialize)]
struct Envelope {
    /// The voter set leaves this out, to keep the layout in which it is saved.
    postscript: Postscript,
    fingerprint: u64,
    report: Report,
}

impl Port {
    pub fn new(credentials: &Credentials, fingerprint: u64, hosts: Vec<Host>) -> Self {
        let mut server = Arc::unwrap_or_clone(credentials.node_server());
        server.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Self {
            connector: credentials.node_client().into(),
            server: server.into(),
            fingerprint,
            hosts,
            warned: Once::new(),
        }
    }

    pub async fn ask(&self, address: &str, ours: Report) -> io::Result<Report> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        self.swap(self.connector.connect(node_name(), socket).await?, ours).await
    }

    pub fn wants_etcd(caller: &Caller) -> bool {
        caller.get_ref().1.alpn_protocol().is_some()
    }

    pub fn etcd_name(&self) -> ServerName<'static> {
        format!("{:x}{NAME_SUFFIX}", self.fingerprint).try_into().expect("it is a valid name")
    }

    /// Earlier builds and ordinary tools name no cluster.
    pub fn wants_another_etcd(&self, caller: &Caller) -> bool {
        let dialled = caller.get_ref().1.server_name();
        dialled.is_some_and(|name| name.ends_with(NAME_SUFFIX) && name != self.etcd_name().to_str())
    }

    pub async fn swap(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        report: Report,
    ) -> io::Result<Report> {
        let report = report.renamed(|host| name_of(&self.hosts, host));
        let postscript = Postscript::of(&report.voter_set);
        let body = SUPERVISOR_REPORT.pack(&Envelope { fingerprint: self.fingerprint, report, postscript });
        let length = u16::try_from(body.len()).map_err(io::Error::other)?;
        stream.write_all(&[&length.to_be_bytes()[..], &body].concat()).await?;
        stream.flush().await?;

        let mut body = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut body).await?;
        let mut theirs: Envelope = SUPERVISOR_REPORT.unpack(&body).map_err(|unreadable| {
            self.warned.call_once(|| {
                tracing::warn!("another host's {unreadable}; for etcd, such a host counts as down")
            });
            io::Error::other(unreadable)
        })?;
        if theirs.fingerprint != self.fingerprint {
            return Err(io::Error::other("its list of hosts begins differently"));
        }
        theirs.postscript.add_to(&mut theirs.report.voter_set);
        Ok(theirs.report.renamed(&position_of(&self.hosts)))
    }
}
