//! The worker's end of an epoch's socket to its agent.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;
use tidewarp_messages::Cargo;
use tidewarp_worker::Notice;

use crate::transport::framing::{self, LARGEST_FRAME, Splitter};
use crate::transport::parcels::{self, Waybill};
use crate::transport::reading::read_once;

/// For one write to the socket.
const MOST_SLICES: usize = 256;

pub(super) struct AgentLink {
    socket: UnixStream,
    splitter: Splitter,
    unsent: VecDeque<Bytes>,
}

impl AgentLink {
    pub(super) fn new(socket: OwnedFd) -> Self {
        Self { socket: socket.into(), splitter: Splitter::default(), unsent: VecDeque::new() }
    }

    /// This blocks, and so is for use before [`Self::stop_blocking`].
    pub(super) fn wait_for<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        framing::decode(&self.wait_for_bytes()?)
    }

    pub(super) fn wait_for_cargo<T: Cargo + DeserializeOwned>(&mut self) -> io::Result<T> {
        let (mut value, lengths): Waybill<T> = self.wait_for()?;
        for (parcel, length) in value.parcels().into_iter().zip(lengths) {
            let mut bytes = vec![0; length];
            self.socket.read_exact(&mut bytes)?;
            *parcel = bytes.into();
        }
        Ok(value)
    }

    pub(super) fn wait_for_bytes(&mut self) -> io::Result<Vec<u8>> {
        framing::wait_for(&mut self.socket)
    }

    pub(super) fn stop_blocking(&mut self) -> io::Result<()> {
        self.socket.set_nonblocking(true)
    }

    /// Whether a full socket has left something to be flushed again.
    pub(super) fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub(super) fn buffered_bytes(&self) -> usize {
        self.splitter.buffered_bytes() + self.unsent.iter().map(Bytes::len).sum::<usize>()
    }

    pub(super) fn receive(
        &mut self,
        buffer: &mut [u8],
        mut deliver: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut split = |mut bytes: &[u8]| {
            while !bytes.is_empty() {
                self.splitter.advance(&mut bytes, LARGEST_FRAME, &mut deliver)?;
            }
            Ok(())
        };
        // The end of the stream needs no care: this process is killed when the agent's ends.
        while read_once(&mut self.socket, buffer, false, &mut split)? {}
        Ok(())
    }

    /// Its parcels are not copied, so that a worker never holds its saved state twice.
    pub(super) fn queue(&mut self, notice: Notice) -> io::Result<()> {
        let (waybill, bytes) = parcels::unload(notice);
        self.unsent.push_back(framing::encode(&waybill).into());
        bytes.pour(|bytes| {
            self.unsent.push_back(bytes.clone());
            Ok(())
        })
    }

    /// Blocks until the agent has taken all that is queued.
    pub(super) fn drain(&mut self) -> io::Result<()> {
        self.socket.set_nonblocking(false)?;
        self.flush().and(self.stop_blocking())
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            let slices: Vec<_> =
                self.unsent.iter().take(MOST_SLICES).map(|bytes| IoSlice::new(bytes)).collect();
            match self.socket.write_vectored(&slices) {
                Ok(mut count) => {
                    while let Some(sent) = self.unsent.pop_front_if(|bytes| bytes.len() <= count) {
                        count -= sent.len();
                    }
                    self.unsent.front_mut().into_iter().for_each(|bytes| bytes.advance(count));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_worker::WorkerCut;

    use super::*;

    #[test]
    fn saved_state_is_queued_once_and_without_being_copied() {
        let states = [Bytes::from(vec![1; 3 << 20]), Bytes::from(vec![2; 5])];
        let tiles = (0..).zip(states.clone().map(Into::into)).collect();
        let (rows, sums, took) = Default::default();
        let mut link = AgentLink::new(UnixStream::pair().unwrap().0.into());
        link.queue(Notice::Cut(WorkerCut { tiles, rows, sums, took })).unwrap();

        let place = |bytes: &Bytes| bytes.as_ptr_range();
        let frame = link.unsent.pop_front().unwrap();
        assert!(frame.len() < 300, "the frame has {} bytes", frame.len());
        assert_eq!(Vec::from_iter(link.unsent.iter().map(place)), states.each_ref().map(place));
    }
}
