//! A local socket through which agents hand each other open files. Anyone on the computer can call there, or take the
//! name first, so each end first proves that it has the cluster's key.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_credentials::{Credentials, Token};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Semaphore;

use crate::transport::descriptors;

/// Further callers wait in the system's queue until these have proved themselves, or had their time.
const MOST_STRANGERS: usize = 64;
const TIME_FOR_A_PROOF: Duration = Duration::from_secs(10);
const REST_AFTER_AN_ERROR: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct Hatch {
    pub(super) name: String,
    credentials: Credentials,
}

impl Hatch {
    /// Agents come to the same one if they give the same purpose.
    pub(super) fn new(purpose: &str, credentials: &Credentials) -> Self {
        let name = format!("\0tidewarp-{}", &credentials.sign(purpose.as_bytes()).reveal()[..32]);
        Self { name, credentials: credentials.clone() }
    }

    pub(super) fn open(&self) -> io::Result<UnixListener> {
        UnixListener::bind(&self.name)
    }

    pub(super) async fn call(&self) -> io::Result<UnixStream> {
        let socket = loop {
            match UnixStream::connect(&self.name).await {
                // Its queue is full.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    tokio::time::sleep(REST_AFTER_AN_ERROR).await
                }
                socket => break socket?,
            }
        };
        self.exchange_proofs(socket, ["caller", "host"]).await
    }

    /// Serves each caller that proves itself, for ever.
    pub(super) async fn serve<F: Future<Output = io::Result<()>> + Send>(
        &self,
        listener: &UnixListener,
        serve: impl FnOnce(UnixStream) -> F + Clone + Send + 'static,
    ) {
        let strangers = Arc::new(Semaphore::new(MOST_STRANGERS));
        while let Ok(place) = strangers.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(REST_AFTER_AN_ERROR).await;
                continue;
            };
            let (hatch, serve) = (self.clone(), serve.clone());
            tokio::spawn(async move {
                let proofs = hatch.exchange_proofs(socket, ["host", "caller"]);
                let socket = tokio::time::timeout(TIME_FOR_A_PROOF, proofs).await??;
                drop(place);
                serve(socket).await
            });
        }
    }

    /// A proof names the hatch and its maker's part, so it is of no use at another, or if it is sent back.
    async fn exchange_proofs(
        &self,
        mut socket: UnixStream,
        [own, other]: [&str; 2],
    ) -> io::Result<UnixStream> {
        let proof = |part: &str, challenge: &[u8]| {
            self.credentials.sign(&[self.name.as_bytes(), part.as_bytes(), challenge].concat())
        };
        let challenge = Token::random();
        let mut heard = vec![0; challenge.reveal().len()];
        socket.write_all(challenge.reveal().as_bytes()).await?;
        socket.read_exact(&mut heard).await?;
        socket.write_all(proof(own, &heard).reveal().as_bytes()).await?;
        socket.read_exact(&mut heard).await?;
        match proof(other, challenge.reveal().as_bytes()).accepts(&heard) {
            true => Ok(socket),
            false => Err(io::Error::other("the other end does not have the cluster's key")),
        }
    }
}

pub(super) async fn hand_over<const COUNT: usize>(
    socket: &UnixStream,
    files: [BorrowedFd<'_>; COUNT],
) -> io::Result<()> {
    socket.async_io(Interest::WRITABLE, || descriptors::send(socket, files)).await
}

pub(super) async fn take<const COUNT: usize>(socket: &UnixStream) -> io::Result<[OwnedFd; COUNT]> {
    socket.async_io(Interest::READABLE, || descriptors::receive(socket)).await
}
