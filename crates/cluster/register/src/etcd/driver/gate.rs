//! Stands before each of etcd's ports, and lets in only those who show a certificate.
//!
//! etcd could listen for itself, but it waits for ever on any number of strangers who never finish a handshake, and
//! stops listening for good once they have used up its files.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, Join, Take};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// Beyond this the oldest is dropped, so idle ones cannot keep real callers out.
const MOST_STRANGERS: usize = 256;
const TIME_TO_AUTHENTICATE: Duration = Duration::from_secs(2);
/// Room for a handshake, and for a whole record that comes hard upon it.
const MOST_STRANGERS_BYTES: u64 = 32 << 10;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// One who has shown a certificate.
pub(super) type Caller = tokio_rustls::server::TlsStream<Join<Take<OwnedReadHalf>, OwnedWriteHalf>>;

pub(super) async fn keep(
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    welcome: impl Fn(Caller) + Clone + Send + 'static,
) {
    // Strangers must not use up the files that the process may open.
    let places = MOST_STRANGERS.min((tidewarp_process::most_files() / 16) as usize);
    let mut strangers = VecDeque::<AbortHandle>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            // Out of file descriptors, most likely; trying again at once would spin.
            sleep(PAUSE_AFTER_FAILURE).await;
            continue;
        };
        strangers.retain(|stranger| !stranger.is_finished());
        if strangers.len() >= places
            && let Some(oldest) = strangers.pop_front()
        {
            oldest.abort();
        }
        let (tls, welcome) = (tls.clone(), welcome.clone());
        let admission = tokio::spawn(async move {
            if let Ok(Ok(caller)) = timeout(TIME_TO_AUTHENTICATE, admit(socket, tls)).await {
                welcome(caller);
            }
        });
        strangers.push_back(admission.abort_handle());
        // Those who have come get their turn before a crowd can push them out.
        tokio::task::yield_now().await;
    }
}

async fn admit(socket: TcpStream, tls: Arc<ServerConfig>) -> io::Result<Caller> {
    socket.set_nodelay(true)?;
    // A machine that loses its power closes nothing.
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));
    SockRef::from(&socket).set_tcp_keepalive(&probes)?;
    let (reader, writer) = socket.into_split();
    let rationed = tokio::io::join(reader.take(MOST_STRANGERS_BYTES), writer);
    let mut caller = TlsAcceptor::from(tls).accept(rationed).await?;
    caller.get_mut().0.reader_mut().set_limit(u64::MAX);
    Ok(caller)
}
