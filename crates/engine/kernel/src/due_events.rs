//! The events of one visit, in order. All tiles share one list, so it stays in the processor's cache.
//!
//! Nothing is sorted. The visit's span of time is cut into so many buckets that few hold more than one event, and a
//! bit for each finds the first that is occupied. Events that do share a bucket make a short list, or go
//! to a heap if they are many.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::num::NonZero;

use bytemuck::Pod;
use tidewarp_model::Time;

use crate::envelope::Envelope;
use crate::pending::{Key, Pending, Slot};

const WORDS: usize = 64;
const BUCKETS: usize = 64 * WORDS;
const LONGEST_LIST: usize = 8;
/// Set on a slot that has another after it in its bucket.
const FOLLOWED: Slot = 1 << 31;
/// In place of a bucket's slot: its events are in the crowd.
const CROWDED: Slot = Slot::MAX;

pub struct DueEvents<E> {
    /// A bit for each word of `occupied` that is not zero, and there a bit for each bucket that is not empty.
    occupied_words: u64,
    occupied: [u64; WORDS],
    /// The first event of each occupied bucket.
    slots: [Slot; BUCKETS],
    /// By slot, the event after one that is `FOLLOWED`.
    followers: Vec<Slot>,
    crowd: BinaryHeap<Reverse<(Envelope<E>, Slot)>>,
    /// Buckets count from here, and are `2^shift` ticks long.
    earliest: Time,
    shift: u32,
}

impl<E: Pod + Ord> DueEvents<E> {
    pub fn new() -> Self {
        let (occupied, slots) = ([0; WORDS], [0; BUCKETS]);
        Self {
            occupied_words: 0,
            occupied,
            slots,
            followers: Vec::new(),
            crowd: BinaryHeap::new(),
            earliest: 0,
            shift: 0,
        }
    }

    /// Sets the times that may be pushed. The list must be empty.
    pub fn start(&mut self, earliest: Time, horizon: Time) {
        let bits = Time::BITS - (horizon - 1 - earliest).leading_zeros();
        (self.earliest, self.shift) = (earliest, bits.saturating_sub(BUCKETS.ilog2()));
    }

    #[inline(always)]
    pub fn push(&mut self, Key { time, slot }: Key, pending: &Pending<E>) {
        let bucket = self.bucket(time);
        let (word, bit) = (&mut self.occupied[bucket / 64], 1 << (bucket % 64));
        if *word & bit != 0 {
            return self.share(bucket, slot, pending);
        }
        *word |= bit;
        self.occupied_words |= 1 << (bucket / 64);
        self.slots[bucket] = slot;
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<Slot> {
        let bucket = self.first_bucket()?;
        let slot = self.slots[bucket];
        if slot & FOLLOWED != 0 {
            return self.pop_shared(bucket);
        }
        self.clear_first(bucket / 64);
        Some(slot)
    }

    /// Empties the list, in no particular order.
    pub fn drain(&mut self, mut take: impl FnMut(Slot)) {
        self.crowd.drain().for_each(|Reverse((_, slot))| take(slot));
        while let Some(bucket) = self.first_bucket() {
            if self.slots[bucket] == CROWDED {
                self.clear_first(bucket / 64);
            } else {
                self.pop().into_iter().for_each(&mut take);
            }
        }
    }

    /// The list must be empty.
    pub fn shrink(&mut self, kept_bytes: usize) {
        self.crowd.shrink_to(kept_bytes / size_of::<(Envelope<E>, Slot)>());
        if size_of_val(&*self.followers) > kept_bytes {
            self.followers = Vec::new();
        }
    }

    pub fn peek(&self) -> Option<Slot> {
        match self.slots[self.first_bucket()?] {
            CROWDED => self.crowd.peek().map(|&Reverse((_, slot))| slot),
            slot => Some(slot & !FOLLOWED),
        }
    }

    /// Adds an event to a bucket that is occupied.
    #[inline(never)]
    fn share(&mut self, bucket: usize, slot: Slot, pending: &Pending<E>) {
        let entry = |slot: Slot| Reverse((pending.get(slot).envelope(), slot));
        if self.slots[bucket] == CROWDED {
            return self.crowd.push(entry(slot));
        }
        if self.followers.len() < pending.slots() {
            self.followers.resize(pending.slots(), 0);
        }
        let (event, mut before, mut link) = (pending.get(slot), None, self.slots[bucket]);
        for _ in 0..LONGEST_LIST {
            let other = link & !FOLLOWED;
            let is_earlier = event.is_before(pending.get(other));
            if is_earlier || link == other {
                let (first, rest) = if is_earlier { (slot, link) } else { (other, slot) };
                self.followers[first as usize] = rest;
                *before
                    .map_or(&mut self.slots[bucket], |before: Slot| &mut self.followers[before as usize]) =
                    first | FOLLOWED;
                return;
            }
            (before, link) = (Some(other), self.followers[other as usize]);
        }
        let head = std::mem::replace(&mut self.slots[bucket], CROWDED);
        let follower =
            |&link: &Slot| (link & FOLLOWED != 0).then(|| self.followers[(link & !FOLLOWED) as usize]);
        let list = std::iter::successors(Some(head), follower).map(|link| link & !FOLLOWED);
        list.chain([slot]).for_each(|slot| self.crowd.push(entry(slot)));
    }

    #[inline(never)]
    fn pop_shared(&mut self, bucket: usize) -> Option<Slot> {
        if self.slots[bucket] != CROWDED {
            let slot = self.slots[bucket] & !FOLLOWED;
            self.slots[bucket] = self.followers[slot as usize];
            return Some(slot);
        }
        let Reverse((_, slot)) = self.crowd.pop()?;
        if self.crowd.peek().is_none_or(|Reverse((next, _))| self.bucket(next.time) != bucket) {
            self.clear_first(bucket / 64);
        }
        Some(slot)
    }

    #[inline(always)]
    fn first_bucket(&self) -> Option<usize> {
        let word = NonZero::new(self.occupied_words)?.trailing_zeros() as usize;
        Some(64 * word + NonZero::new(self.occupied[word])?.trailing_zeros() as usize)
    }

    /// Empties the first bucket, which is in this word.
    #[inline(always)]
    fn clear_first(&mut self, word: usize) {
        let word = &mut self.occupied[word];
        *word &= *word - 1;
        self.occupied_words &= self.occupied_words - u64::from(*word == 0);
    }

    #[inline(always)]
    fn bucket(&self, time: Time) -> usize {
        debug_assert!((time - self.earliest) >> self.shift < BUCKETS as Time);
        ((time - self.earliest) >> self.shift) as usize % BUCKETS
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::Sent;
    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn sparse_and_massed_events_come_out_in_order() {
        for (count, delay) in [(10_000, 50), (50, 1 << 40), (3000, 100_000)] {
            let after = |now: Time, draw: u64| {
                let time = now + 1 + mix(draw) % delay;
                Envelope::new(&Sent { time, sent: now, to: draw as u32 % 7, event: draw % 3, fingerprint: 0 })
            };
            let mut expected: BinaryHeap<_> = (0..count).map(|draw| Reverse(after(0, draw))).collect();
            let (mut due_events, mut pending, mut draws) = (DueEvents::new(), Pending::new(), 0..);
            let push = |event: Envelope<u64>, due_events: &mut DueEvents<u64>, pending: &mut Pending<u64>| {
                pending.push(event.into());
                pending.due().iter().for_each(|&key| due_events.push(key, pending));
                pending.clear_due();
            };
            pending.make_due(crate::Sweep { horizon: 4 * delay, step: delay });
            due_events.start(0, 4 * delay);
            expected.iter().for_each(|&Reverse(event)| push(event, &mut due_events, &mut pending));
            while let Some(Reverse(event)) = expected.pop() {
                let slot = due_events.pop().unwrap();
                assert!(pending.get(slot).envelope() == event);
                pending.vacate(slot);
                if event.time < 2 * delay {
                    let next = after(event.time, draws.next().unwrap());
                    push(next, &mut due_events, &mut pending);
                    expected.push(Reverse(next));
                }
            }
            assert!(due_events.pop().is_none());
        }
    }
}
