//! Addresses and sockets.

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::os::fd::AsFd;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tidewarp_messages::timing::{LEAST_RETRANSMISSION_TIME, LONGEST_RETRANSMISSION_TIME};

/// Hundreds of peers may dial at the same moment. The system lowers this to its own limit.
const BACKLOG: i32 = 4096;

/// A listener that does not block.
pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

/// The listener that this process was given as its standard input.
pub(crate) fn inherit_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    if listener.local_addr()? != address {
        return Err(io::Error::other("standard input listens elsewhere"));
    }
    SockRef::from(&listener).listen(BACKLOG)?;
    listener.set_nonblocking(true).map(|()| listener)
}

/// Sends each write at once, and breaks the connection when one goes unacknowledged for `patience`. That finds a
/// dead peer at no cost in packets.
pub(crate) fn tune(socket: &impl AsFd, patience: Duration) -> io::Result<()> {
    retransmit_soon(socket);
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(patience))
}

/// The same for a connection whose peer may rightly read nothing for any time, which the system would take for its death. The
/// caller must look out for [`tidewarp_process::silence_of_peer`].
pub(crate) fn tune_without_timeout(socket: &impl AsFd) -> io::Result<()> {
    tune(socket, Duration::ZERO)
}

/// The system would otherwise keep what a peer has not taken for minutes after the socket is closed, with no limit of ours on it.
pub(crate) fn discard_on_close(socket: &impl AsFd) {
    SockRef::from(socket).set_linger(Some(Duration::ZERO)).ok();
}

/// Breaks an idle connection once its peer has been out of reach for over a minute. A machine that loses its power closes nothing.
pub(crate) fn probe_while_idle(socket: &impl AsFd) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));
    SockRef::from(socket).set_tcp_keepalive(&probes.with_retries(9))
}

/// Whether this is how [`probe_while_idle`] breaks a connection.
pub(crate) fn shows_absence(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable)
}

/// For both ends of a connection between agents.
pub(crate) fn retransmit_soon(socket: &impl AsFd) {
    tidewarp_process::set_least_retransmission_time(socket.as_fd(), LEAST_RETRANSMISSION_TIME);
}

/// Looks up `host:port`, and may block. Every machine prefers IPv4, so that diallers and listeners agree.
pub(crate) fn resolve(address: &str) -> io::Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound.into())
}

/// Dials `host:port` without blocking.
pub(crate) async fn connect(address: &str, patience: Duration) -> io::Result<tokio::net::TcpStream> {
    let dial = async {
        let candidates = tokio::net::lookup_host(address).await?;
        let address = candidates.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound)?;
        tokio::net::TcpStream::connect(address).await
    };
    let socket = tokio::time::timeout(patience, dial).await??;
    tune(&socket, patience)?;
    tidewarp_process::set_longest_retransmission_time(socket.as_fd(), LONGEST_RETRANSMISSION_TIME);
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// If its waits kept doubling, TCP would try after about 6 s, and not again before the connection's patience ran out.
    #[tokio::test]
    async fn a_cut_that_has_healed_breaks_no_connection_later() {
        if !std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists() {
            return eprintln!("skipped, since this Linux is older than 6.15");
        }
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mut sender = connect(&address, Duration::from_secs(12)).await.unwrap();
        let (mut receiver, _) = listener.accept().await.unwrap();
        let drop_everything = SockFilter::new(0x06, 0, 0, 0);
        SockRef::from(&receiver).attach_filter(&[drop_everything]).unwrap();
        sender.write_u8(1).await.unwrap();
        tokio::time::sleep(Duration::from_secs(7)).await;
        SockRef::from(&receiver).detach_filter().unwrap();
        tokio::select! {
            byte = receiver.read_u8() => assert_eq!(byte.unwrap(), 1),
            end = sender.read_u8() => panic!("the connection broke: {end:?}"),
        }
    }
}
