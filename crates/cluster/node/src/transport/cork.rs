//! A socket that sends only whole packets until it is flushed.
//!
//! TLS writes 64 KiB at a time. Sent at once, each write would end in a short packet, which costs as much to handle as a full one.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) struct Corkable {
    socket: TcpStream,
    /// Until this is set, it is a plain socket.
    pub holds_back: bool,
    is_corked: bool,
}

impl Corkable {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self { socket, holds_back: false, is_corked: false }
    }

    fn cork(&mut self, is_corked: bool) -> io::Result<()> {
        match std::mem::replace(&mut self.is_corked, is_corked) == is_corked {
            true => Ok(()),
            false => SockRef::from(&self.socket).set_tcp_cork(is_corked),
        }
    }
}

impl AsyncRead for Corkable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Corkable {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        this.cork(this.holds_back)?;
        Pin::new(&mut this.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.cork(false))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_messages::{Message, ToAgent};
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::transport::parcels;

    #[tokio::test]
    async fn nothing_is_held_back_after_a_message() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = Corkable::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let is_corked = |stream: &Corkable| SockRef::from(&stream.socket).tcp_cork().unwrap();
        for (holds_back, length) in [(false, 9), (true, 9), (true, 0)] {
            stream.holds_back = holds_back;
            stream.write_u8(0).await.unwrap();
            assert_eq!(is_corked(&stream), holds_back);
            let body = ToAgent::Tiles(vec![(0, vec![0; length].into())]);
            parcels::send(&mut stream, Message::ToAgent { epoch: Default::default(), body }).await.unwrap();
            assert!(!is_corked(&stream));
        }
    }
}
