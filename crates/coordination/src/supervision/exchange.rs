//! Supervisors swap reports over mutual TLS, one connection for each swap. Those whose members
//! serve hardly speak, so there is no link worth keeping up.

use std::io;

use serde::{Deserialize, Serialize};
use tidewarp_security::{Credentials, node_name};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::supervisor::Report;

#[derive(Clone)]
pub(super) struct Exchange {
    pub credentials: Credentials,
    pub fingerprint: u64,
}

/// Hosts are named by their positions, which mean nothing to a holder of a different list.
#[derive(Serialize, Deserialize)]
struct Envelope {
    fingerprint: u64,
    report: Report,
}

impl Exchange {
    pub async fn ask(&self, address: &str, ours: Report) -> io::Result<Report> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        self.swap(
            TlsConnector::from(self.credentials.node_client()).connect(node_name(), socket).await?,
            ours,
        )
        .await
    }

    pub async fn answer(&self, socket: TcpStream, ours: Report) -> io::Result<Report> {
        socket.set_nodelay(true)?;
        self.swap(TlsAcceptor::from(self.credentials.node_server()).accept(socket).await?, ours).await
    }

    async fn swap(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        report: Report,
    ) -> io::Result<Report> {
        let body = postcard::to_stdvec(&Envelope { fingerprint: self.fingerprint, report })
            .map_err(io::Error::other)?;
        let length = u16::try_from(body.len()).map_err(io::Error::other)?;
        stream.write_all(&[&length.to_be_bytes()[..], &body].concat()).await?;
        stream.flush().await?;

        let mut body = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut body).await?;
        let theirs: Envelope = postcard::from_bytes(&body).map_err(io::Error::other)?;
        if theirs.fingerprint != self.fingerprint {
            return Err(io::Error::other("its list of hosts begins differently"));
        }
        Ok(theirs.report)
    }
}
