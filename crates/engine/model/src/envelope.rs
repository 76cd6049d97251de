//! For engines: an event with its address, as it waits, travels and is remembered.

use std::cmp::Ordering;

use bytemuck::{Pod, Zeroable};

use crate::hash::{audit_hash, event_fingerprint};
use crate::{LpId, Time};

const ANTI: u32 = 0;
const POSITIVE: u32 = 1;

/// An event is its content, and its anti-message is the same content with the other sign. Packed, so that any
/// bytes off a wire are a valid slice of these.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Envelope<E> {
    pub time: Time,
    pub sent: Time,
    pub lp: LpId,
    pub sign: u32,
    pub payload: E,
}

impl<E: Pod + Ord> Envelope<E> {
    #[inline(always)]
    pub fn new(time: Time, sent: Time, lp: LpId, payload: E) -> Self {
        Self { time, sent, lp, sign: POSITIVE, payload }
    }

    #[inline]
    pub fn is_anti(&self) -> bool {
        self.sign == ANTI
    }

    pub fn anti(self) -> Self {
        Self { sign: ANTI, ..self }
    }

    pub fn cancels(&self, event: &Self) -> bool {
        self.is_anti() && !event.is_anti() && *self == event.anti()
    }

    /// Lends the payload where it lies, if that is aligned for it.
    #[inline(always)]
    pub fn with_payload<T>(&self, take: impl FnOnce(&E) -> T) -> T {
        let bytes = &bytemuck::bytes_of(self)[size_of::<Envelope<()>>()..];
        if align_of::<E>() == 1 { take(bytemuck::from_bytes(bytes)) } else { take(&{ self.payload }) }
    }

    /// What it adds to the audit's sums. The same for an event and its anti-message.
    #[inline(always)]
    pub fn audit_hash(&self) -> u64 {
        audit_hash(self.time, self.sent, self.lp, &{ self.payload })
    }

    /// What it adds to the event digest.
    #[inline]
    pub fn fingerprint(&self) -> u64 {
        event_fingerprint(self.time, self.sent, self.lp, &{ self.payload })
    }
}

/// The model's order, then the send time. An anti-message comes just before its event.
impl<E: Pod + Ord> Ord for Envelope<E> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        { self.time }
            .cmp(&{ other.time })
            .then_with(|| { self.lp }.cmp(&{ other.lp }))
            .then_with(|| { self.payload }.cmp(&{ other.payload }))
            .then_with(|| (self.sent, self.sign).cmp(&(other.sent, other.sign)))
    }
}

impl<E: Pod + Ord> PartialOrd for Envelope<E> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E: Pod + Ord> PartialEq for Envelope<E> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<E: Pod + Ord> Eq for Envelope<E> {}
