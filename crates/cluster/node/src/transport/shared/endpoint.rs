//! One process's end of the streams to all the others on its machine.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;

use tidewarp_model::WorkerId;
use tidewarp_worker::{Origin, Packet};

use super::{Segment, Signal};

const ANY: WorkerId = WorkerId::MAX;
/// A buffer that a large frame has stretched past this is given back once it is empty.
const KEPT_BYTES: usize = 256 << 10;

pub(crate) struct Endpoint {
    pub segment: Arc<Segment>,
    me: usize,
    /// By receiver.
    unsent: Vec<Unsent>,
    /// The receivers that have some.
    addressees: Vec<usize>,
    /// By sender: the start of a packet whose end has not come.
    partial: Vec<Vec<u8>>,
    buffer: Vec<[u8; 8]>,
}

#[derive(Clone, Default)]
struct Unsent {
    bytes: Vec<u8>,
    written: usize,
    origins: Vec<Origin>,
}

impl Endpoint {
    pub(crate) fn new(segment: Arc<Segment>, me: usize) -> Self {
        let endpoints = segment.layout.workers + 1;
        let (unsent, partial) = (vec![Unsent::default(); endpoints], vec![Vec::new(); endpoints]);
        Self { segment, me, unsent, addressees: Vec::new(), partial, buffer: Vec::new() }
    }

    pub(crate) fn queue(&mut self, receiver: usize, packet: Packet) {
        let unsent = &mut self.unsent[receiver];
        if unsent.bytes.is_empty() {
            self.addressees.push(receiver);
        }
        packet.append_to(&mut unsent.bytes);
        unsent.origins.extend(Some(packet.origin).filter(|origin| unsent.origins.last() != Some(origin)));
    }

    /// Writes what fits into each inbox, and signals the workers that wait for it. Says whether it wrote to the relay, which is left
    /// asleep unless its inbox is filling, so that the caller can choose the moment.
    pub(crate) fn flush(&mut self) -> bool {
        let (segment, mut has_posted) = (&self.segment, false);
        self.addressees.retain(|&receiver| {
            let (Unsent { bytes, written, origins }, inbox) =
                (&mut self.unsent[receiver], segment.inbox(receiver));
            while let count @ 1.. = inbox.write(self.me, &bytes[*written..]) {
                *written += count;
            }
            let is_relay = receiver == segment.layout.relay();
            has_posted |= is_relay;
            // Pairs with the fence in `prepare_to_sleep`: either it sees these frames, or this sees whom it awaits.
            fence(SeqCst);
            let awaited = Some(segment.awaited(receiver).load(Relaxed)).filter(|&awaited| awaited != ANY);
            let is_awaited = origins.iter().any(|origin| origin.wakes(awaited));
            if (is_awaited && !is_relay) || 2 * inbox.used_bytes() > inbox.capacity_bytes() {
                segment.signal(receiver, Signal::Frames);
            }
            if 2 * *written >= bytes.len() {
                bytes.drain(..std::mem::take(written));
                bytes.shrink_to(KEPT_BYTES.max(2 * bytes.len()));
            }
            if bytes.is_empty() {
                origins.clear();
            }
            !bytes.is_empty()
        });
        has_posted
    }

    pub(crate) fn has_frames(&self) -> bool {
        self.segment.inbox(self.me).is_readable()
    }

    /// For a worker. Fails if there is something to do. After this, it is woken by a frame that is urgent or comes from
    /// `awaited`, or by any frame if that is `None`.
    pub(crate) fn prepare_to_sleep(&self, awaited: Option<WorkerId>) -> bool {
        let (inbox, word) = (self.segment.inbox(self.me), self.segment.awaited(self.me));
        word.store(awaited.unwrap_or(ANY), Relaxed);
        fence(SeqCst);
        if inbox.used_bytes() > 0 {
            // The awaited frame may have come already, behind a record that someone else is still writing.
            word.store(ANY, Relaxed);
            fence(SeqCst);
        }
        !inbox.is_readable() && self.segment.bell(self.me).prepare_to_sleep()
    }

    /// Whether a full inbox has left something to be flushed again.
    pub(crate) fn is_blocked(&self) -> bool {
        !self.addressees.is_empty()
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.addressees.iter().map(|&receiver| self.unsent[receiver].bytes.len()).sum()
    }

    /// Takes what is in the inbox, but no more than it holds, since quick writers could keep it full for ever.
    pub(crate) fn receive(&mut self, mut deliver: impl FnMut(Packet)) {
        let (inbox, mut taken) = (self.segment.inbox(self.me), 0);
        while let Some((sender, bytes)) = inbox.read(&mut self.buffer) {
            let partial = &mut self.partial[sender];
            if partial.is_empty() {
                partial.extend_from_slice(Packet::split(bytes, &mut deliver));
            } else {
                partial.extend_from_slice(bytes);
                let whole = partial.len() - Packet::split(partial, &mut deliver).len();
                partial.drain(..whole);
                partial.shrink_to(KEPT_BYTES.max(2 * partial.len()));
            }
            taken += bytes.len();
            if taken > inbox.capacity_bytes() {
                return self.segment.signal(self.me, Signal::Frames);
            }
        }
    }
}
