//! The events that wait in a tile.
//!
//! An event is written once, into a slot, and stays there until it runs. Only its key is moved about. Keys are not
//! sorted until they are due: a visit scans for them instead, and three rungs keep those scans short.

mod shrinking;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{LpId, Prefetcher, Time};

use crate::Sweep;
use crate::envelope::Envelope;

/// Events within this many steps are scanned at every visit, and the rest about once in this many visits.
const SOON_STEPS: Time = 10;
/// The events of a flood are not to be held twice, so no more than this is copied at a time.
const MOST_COPIED_BYTES: usize = 256 << 10;
/// Finding the earliest due events takes a pass over them all, so at least one in this many is taken.
const VISITS_FOR_A_FLOOD: usize = 8;
const LONG_INBOX: usize = 1024;
const DUE: usize = 0;
const SOON: usize = 1;
const FAR: usize = 2;

/// A place for an event, among a tile's.
pub type Slot = u32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub struct Key {
    pub time: Time,
    pub slot: Slot,
}

/// What a slot holds: an envelope that is not packed, so that a handler can read the payload where it lies.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Stored<E> {
    pub time: Time,
    sent: Time,
    pub lp: LpId,
    sign: u32,
    pub payload: E,
    pub fingerprint: u64,
}

impl<E: Pod + Ord> Stored<E> {
    #[inline(always)]
    pub fn new(Envelope { time, sent, lp, sign, payload }: Envelope<E>, fingerprint: u64) -> Self {
        Self { time, sent, lp, sign, payload, fingerprint }
    }

    #[inline(always)]
    pub fn is_before(&self, other: &Self) -> bool {
        if self.time == other.time { self.envelope() < other.envelope() } else { self.time < other.time }
    }

    #[inline(always)]
    pub fn envelope(&self) -> Envelope<E> {
        Envelope { time: self.time, sent: self.sent, lp: self.lp, sign: self.sign, payload: self.payload }
    }
}

impl<E: Pod + Ord> From<Envelope<E>> for Stored<E> {
    #[inline(always)]
    fn from(event: Envelope<E>) -> Self {
        Self::new(event, event.fingerprint())
    }
}

#[repr(C)]
pub struct Pending<E> {
    /// From other tiles. They get slots only when this one is next in the cache.
    inbox: Vec<Envelope<E>>,
    earliest_in_inbox: Time,
    /// No fewer than the anti-messages that have come since they were last looked for.
    new_antis: usize,
    slots: Vec<Stored<E>>,
    /// The slot that was vacated last is used first, since it is in the cache.
    vacant: Vec<Slot>,
    /// `DUE` has the keys before `soon_from`, which is the last horizon, and `FAR` those from `far_from` on.
    rungs: [Vec<Key>; 3],
    earliest: [Time; 3],
    soon_from: Time,
    far_from: Time,
}

impl<E: Pod + Ord> Pending<E> {
    /// What an event takes, with the spare room that lists usually have.
    pub const EVENT_BYTES: usize = size_of::<Stored<E>>() * 9 / 8 + 2 * size_of::<Key>();
    const MOST_COPIED: usize = MOST_COPIED_BYTES.div_ceil(size_of::<Envelope<E>>());

    pub fn new() -> Self {
        let (inbox, slots, vacant, rungs) = Default::default();
        let (earliest_in_inbox, earliest) = (Time::MAX, [Time::MAX; 3]);
        Self {
            inbox,
            earliest_in_inbox,
            new_antis: 0,
            slots,
            vacant,
            rungs,
            earliest,
            soon_from: 0,
            far_from: 0,
        }
    }

    /// Takes an event from another tile, and says whether memory had to grow.
    #[inline(always)]
    pub fn receive(&mut self, event: &Envelope<E>) -> bool {
        let grows = self.inbox.len() == self.inbox.capacity();
        if grows {
            self.grow_inbox();
        }
        self.earliest_in_inbox = self.earliest_in_inbox.min(event.time);
        self.new_antis += usize::from(event.is_anti());
        self.inbox.push(*event);
        grows
    }

    /// Up to this many of the events just pushed were anti-messages.
    pub fn expect_antis(&mut self, count: usize) {
        self.new_antis += count;
    }

    #[inline(always)]
    pub fn push(&mut self, stored: Stored<E>) {
        self.push_with(|| stored);
    }

    #[inline(always)]
    pub fn push_with(&mut self, make: impl FnOnce() -> Stored<E>) {
        let slot = self.vacant.pop().unwrap_or_else(|| self.new_slot());
        let stored = &mut self.slots[slot as usize];
        *stored = make();
        let time = stored.time;
        self.file(Key { time, slot });
    }

    #[inline(always)]
    pub fn file(&mut self, key: Key) {
        let rung = usize::from(key.time >= self.soon_from) + usize::from(key.time >= self.far_from);
        self.earliest[rung] = self.earliest[rung].min(key.time);
        self.rungs[rung].push(key);
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> &Stored<E> {
        &self.slots[slot as usize]
    }

    pub fn slots(&self) -> usize {
        self.slots.len()
    }

    /// For an event whose key has been taken.
    #[inline(always)]
    pub fn vacate(&mut self, slot: Slot) {
        self.vacant.push(slot);
    }

    pub fn earliest(&self) -> Time {
        self.earliest.into_iter().fold(self.earliest_in_inbox, Time::min)
    }

    /// Asks for what [`Pending::make_due`] reads.
    pub fn prefetch_keys(&self, lines: &mut Prefetcher) {
        lines.add_all(&self.rungs[SOON]);
        lines.add_all(&self.inbox);
        lines.add(self.vacant.as_ptr_range().end.wrapping_sub(1));
        lines.add(self.rungs[FAR].as_ptr_range().end);
    }

    /// Asks for the due events, and for the slots that those in the inbox will take.
    pub fn prefetch_slots(&self, lines: &mut Prefetcher) {
        let vacant = self.vacant.iter().rev().take(self.inbox.len() + 4).copied();
        for slot in self.due().iter().map(|key| key.slot).chain(vacant) {
            lines.add(self.slots.as_ptr().wrapping_add(slot as usize));
        }
    }

    /// Makes the events before the horizon due, and no others.
    pub fn make_due(&mut self, Sweep { horizon, step }: Sweep) {
        if horizon.saturating_add(step) > self.far_from {
            self.far_from = horizon.saturating_add(step.saturating_mul(SOON_STEPS));
            self.move_before(self.far_from, FAR, SOON);
        }
        if horizon < std::mem::replace(&mut self.soon_from, horizon) {
            self.earliest[DUE] = Time::MAX;
            std::mem::take(&mut self.rungs[DUE]).into_iter().for_each(|key| self.file(key));
        }
        self.move_before(horizon, SOON, DUE);
    }

    pub fn empty_inbox(&mut self) {
        while !self.inbox.is_empty() {
            let rest = self.inbox.len().saturating_sub(Self::MOST_COPIED);
            for index in rest..self.inbox.len() {
                self.push(self.inbox[index].into());
            }
            self.inbox.truncate(rest);
            self.inbox.shrink_to(Self::MOST_COPIED);
        }
        self.earliest_in_inbox = Time::MAX;
    }

    /// Putting due events in order may copy them. So if there is a flood, only its earliest part stays due. Gives the horizon.
    pub fn limit_due(&mut self, sweep: Sweep) -> Time {
        let due = &mut self.rungs[DUE];
        if due.len() <= Self::MOST_COPIED {
            return sweep.horizon;
        }
        let most = Self::MOST_COPIED.max(due.len() / VISITS_FOR_A_FLOOD);
        let horizon = due.select_nth_unstable_by_key(most, |key| key.time).1.time + 1;
        self.make_due(Sweep { horizon, ..sweep });
        horizon
    }

    #[inline(always)]
    pub fn due(&self) -> &[Key] {
        &self.rungs[DUE]
    }

    /// The caller has taken the due keys.
    #[inline(always)]
    pub fn clear_due(&mut self) {
        self.rungs[DUE].clear();
        self.earliest[DUE] = Time::MAX;
    }

    pub fn iter(&self) -> impl Iterator<Item = Envelope<E>> {
        self.rungs.iter().flatten().map(|key| self.get(key.slot).envelope()).chain(self.inbox.iter().copied())
    }

    pub fn count(&self) -> usize {
        self.slots.len() - self.vacant.len() + self.inbox.len()
    }

    pub fn bytes(&self) -> usize {
        self.inbox.capacity() * size_of::<Envelope<E>>()
            + self.slots.capacity() * size_of::<Stored<E>>()
            + self.vacant.capacity() * size_of::<Slot>()
            + self.rungs.iter().map(Vec::capacity).sum::<usize>() * size_of::<Key>()
    }

    /// A flood may come while the one before it still waits, so a long list does not double.
    #[cold]
    fn grow_inbox(&mut self) {
        if self.inbox.len() >= LONG_INBOX {
            self.inbox.reserve_exact(self.inbox.len() / 8);
        }
    }

    #[cold]
    fn new_slot(&mut self) -> Slot {
        // Slots are most of a busy tile's memory, so doubling them would waste too much.
        if self.slots.len() == self.slots.capacity() {
            self.slots.reserve_exact(self.slots.len() / 4 + 8);
        }
        self.slots.push(Stored::new(Envelope::zeroed(), 0));
        self.slots.len() as Slot - 1
    }

    fn move_before(&mut self, limit: Time, from: usize, to: usize) {
        if self.earliest[from] >= limit {
            return;
        }
        self.earliest[to] = self.earliest[to].min(self.earliest[from]);
        let [keys, taken] = self.rungs.get_disjoint_mut([from, to]).expect("the rungs differ");
        let (mut kept, mut earliest) = (0, Time::MAX);
        // Whether an event is due is a coin toss, so the scan has no branch to guess wrongly.
        let mut batch = [Key::zeroed(); 64];
        for first in (0..keys.len()).step_by(batch.len()) {
            let (mut count, keys) = (0, &mut keys[..]);
            for index in first..keys.len().min(first + batch.len()) {
                let key = keys[index];
                let is_due = key.time < limit;
                (batch[count % 64], keys[kept]) = (key, key);
                count += usize::from(is_due);
                kept += usize::from(!is_due);
                earliest = earliest.min(std::hint::select_unpredictable(is_due, Time::MAX, key.time));
            }
            taken.extend_from_slice(&batch[..count]);
        }
        keys.truncate(kept);
        self.earliest[from] = earliest;
    }
}
