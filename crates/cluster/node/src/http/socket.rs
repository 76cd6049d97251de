//! A client's socket, which bounds what a stranger may send and be sent, and what is left in the system's buffers.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::budget::Connection;
use crate::transport::net;
use crate::transport::unauthenticated::Admission;

/// Both ways together. It allows for a handshake, the longest head, and either the live page or the start of a body.
const MOST_BYTES_OF_A_STRANGER: usize = 256 << 10;
/// Left to itself, the system would take megabytes for a reader that takes nothing, and no budget would count them.
const MOST_UNSENT_BYTES: u32 = 256 << 10;

pub(super) struct Socket {
    stream: TcpStream,
    admission: Arc<Admission>,
    connection: Arc<Connection>,
    bytes_as_a_stranger: usize,
    is_shut_down: bool,
}

impl Socket {
    pub(super) fn new(
        stream: TcpStream,
        admission: Arc<Admission>,
        connection: Arc<Connection>,
    ) -> io::Result<Self> {
        // Finds clients that vanished. One that is merely slow answers, and may stay.
        SockRef::from(&stream).set_keepalive(true)?;
        SockRef::from(&stream).set_tcp_notsent_lowat(MOST_UNSENT_BYTES)?;
        Ok(Self { stream, admission, connection, bytes_as_a_stranger: 0, is_shut_down: false })
    }

    fn count(&mut self, bytes: usize) -> io::Result<()> {
        if self.admission.is_admitted() {
            return Ok(());
        }
        self.bytes_as_a_stranger += bytes;
        let is_within = self.bytes_as_a_stranger <= MOST_BYTES_OF_A_STRANGER;
        is_within.then_some(()).ok_or(io::ErrorKind::ConnectionAborted.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        Poll::Ready(self.count(buffer.filled().len() - before))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.connection.note_written(written);
        Poll::Ready(self.count(written).map(|()| written))
    }

    /// Otherwise the server would copy each answer, and the copy would not be counted.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.connection.flushed.notify_waiters();
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// A stranger keeps its place, and its deadline, until it hangs up. Its answer is then either taken or thrown away.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if !self.is_shut_down {
            ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
            self.is_shut_down = true;
        }
        while !self.admission.is_admitted() {
            let mut space = [0; 4096];
            let mut buffer = ReadBuf::new(&mut space);
            ready!(self.as_mut().poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if !self.admission.is_admitted() || self.connection.is_cut() {
            net::discard_on_close(&self.stream);
        }
    }
}
