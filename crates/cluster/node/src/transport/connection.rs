//! Frames over TLS over a socket that never blocks.

use std::io::{self, BufRead, IoSlice, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use crate::transport::framing::{self, HEADER_BYTES, LARGEST_FRAME, LARGEST_GREETING, Splitter};
use crate::transport::net;

/// Frames are never sent again, so a break costs an epoch. This outlasts four retransmissions.
const PATIENCE: Duration = Duration::from_secs(5);
/// Several times what an honest handshake takes.
const MOST_HANDSHAKE_BYTES: usize = 8 << 10;

pub(super) struct Connection {
    socket: TcpStream,
    /// What is yet to be sent before TLS begins.
    pub preamble: Vec<u8>,
    tls: rustls::Connection,
    splitter: Splitter,
    /// Whether the first frame has come.
    greeted: bool,
    handshake_bytes: usize,
    unsent_bytes: usize,
    /// When its peer was first seen to owe the answer that it still does.
    unanswered_since: Option<Instant>,
}

/// What has not been sent by then is of no use to anyone.
impl Drop for Connection {
    fn drop(&mut self) {
        net::tune(&self.socket, PATIENCE).ok();
    }
}

impl Connection {
    pub(super) fn new(
        mut socket: TcpStream,
        mut tls: rustls::Connection,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        net::tune_without_timeout(&socket)?;
        // TCP says that it is writable only after a write was refused, so always asking costs no wake-ups.
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        // The relay limits what waits here.
        tls.set_buffer_limit(None);
        Ok(Self {
            socket,
            preamble: Vec::new(),
            tls,
            splitter: Splitter::default(),
            greeted: false,
            handshake_bytes: 0,
            unsent_bytes: 0,
            unanswered_since: None,
        })
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Says whether it did. The next read then fails.
    pub(super) fn abort_unless_connected(&self) -> bool {
        self.socket.peer_addr().is_err() && self.socket.shutdown(Shutdown::Both).is_ok()
    }

    /// Says whether it did. The next read then fails. A relay stops reading while one of its workers is in a long call, so only
    /// the silence of the peer's system counts.
    pub(super) fn abort_if_unanswered(&mut self, now: Instant) -> bool {
        let silence = tidewarp_process::silence_of_peer(self.socket.as_fd());
        let is_the_same = |since: &Instant| silence >= Some(now - *since);
        self.unanswered_since = self.unanswered_since.filter(is_the_same).or(silence.map(|_| now));
        self.unanswered_since.is_some_and(|since| now >= since + PATIENCE)
            && self.socket.shutdown(Shutdown::Both).is_ok()
    }

    #[cfg(test)]
    pub(super) fn drop_all_packets(&self) {
        const RETURN: u16 = 6;
        socket2::SockRef::from(&self.socket)
            .attach_filter(&[socket2::SockFilter::new(RETURN, 0, 0, 0)])
            .unwrap();
    }

    pub(super) fn discard(self) {
        net::discard_on_close(&self.socket);
    }

    /// Header and frame share a TLS record, and so a packet.
    pub(super) fn queue(&mut self, frame: &[u8]) -> io::Result<()> {
        let header = framing::header(frame.len());
        let count = self.tls.writer().write_vectored(&[IoSlice::new(&header), IoSlice::new(frame)])?;
        self.unsent_bytes += count;
        if count == HEADER_BYTES + frame.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        while !self.preamble.is_empty() {
            match self.socket.write(&self.preamble) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                count => _ = self.preamble.drain(..count?),
            }
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                count => self.unsent_bytes = self.unsent_bytes.saturating_sub(count?),
            }
        }
        Ok(())
    }

    /// Says whether the socket may have more.
    pub(super) fn receive(
        &mut self,
        buffer: &mut [u8],
        closed: bool,
        mut deliver: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        // Left to itself, rustls would read the socket 4 KiB at a time.
        super::reading::read_once(&mut self.socket, buffer, closed, |mut encrypted| {
            while !encrypted.is_empty() {
                let count = self.tls.read_tls(&mut encrypted)?;
                self.handshake_bytes += if self.greeted { 0 } else { count };
                if count == 0 || self.handshake_bytes > MOST_HANDSHAKE_BYTES {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                let mut left =
                    self.tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
                let mut reader = self.tls.reader();
                while left > 0 {
                    let mut plain = reader.fill_buf()?;
                    let count = plain.len();
                    while !plain.is_empty() {
                        let limit = if self.greeted { LARGEST_FRAME } else { LARGEST_GREETING };
                        self.splitter.advance(&mut plain, limit, |frame| {
                            self.greeted = true;
                            deliver(frame)
                        })?;
                    }
                    reader.consume(count);
                    left -= count;
                }
            }
            Ok(())
        })
        // Sends the alert that tells a refused caller why.
        .inspect_err(|_| drop(self.flush()))
    }
}
