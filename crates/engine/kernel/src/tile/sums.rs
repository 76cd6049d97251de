//! What a tile adds to the event digest and to the audit.

use bytemuck::{Pod, Zeroable};
use tidewarp_model::Envelope;

use crate::history::Done;

/// Wrapping sums over all the events that the tile has executed and not undone.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Sums {
    pub events: u64,
    pub event_digest: u64,
    /// The audit hashes of what those events sent and of the tile's first events, less those of the events themselves.
    pub owed: u64,
}

impl Sums {
    /// The caller counts the events.
    #[inline(always)]
    pub fn add_executed<E: Pod + Ord>(&mut self, event: &Envelope<E>) {
        self.event_digest = self.event_digest.wrapping_add(event.fingerprint());
        self.owed = self.owed.wrapping_sub(event.audit_hash());
    }

    #[inline(always)]
    pub fn add_sent(&mut self, audit_hashes: u64) {
        self.owed = self.owed.wrapping_add(audit_hashes);
    }

    pub fn take_back<E: Pod + Ord, S: Pod>(&mut self, done: &Done<E, S>) {
        self.events -= 1;
        self.event_digest = self.event_digest.wrapping_sub(done.event().fingerprint());
        self.owed = self.owed.wrapping_add(done.event().audit_hash()).wrapping_sub(done.sent_sum);
    }

    /// As they are written beside these pending events. There the last sum is in fingerprints, and includes the event digest.
    /// Whatever the tile is out of balance by stays the same, so the audit goes on through a checkpoint.
    pub fn written<E: Pod + Ord>(self, pending: &[Envelope<E>]) -> Self {
        Self { owed: self.owed.wrapping_add(self.excess_in_writing(pending)), ..self }
    }

    /// The inverse of [`Self::written`].
    pub fn read<E: Pod + Ord>(self, pending: &[Envelope<E>]) -> Self {
        Self { owed: self.owed.wrapping_sub(self.excess_in_writing(pending)), ..self }
    }

    fn excess_in_writing<E: Pod + Ord>(&self, pending: &[Envelope<E>]) -> u64 {
        let excess =
            |event: &Envelope<E>| signed(event, event.fingerprint().wrapping_sub(event.audit_hash()));
        pending.iter().map(excess).fold(self.event_digest, u64::wrapping_add)
    }
}

/// An anti-message takes its event's hash away.
pub fn signed<E: Pod + Ord>(event: &Envelope<E>, hash: u64) -> u64 {
    if event.is_anti() { hash.wrapping_neg() } else { hash }
}
