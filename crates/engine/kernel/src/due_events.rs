//! The events of one visit, in order. All tiles share one list, so it stays in the processor's cache.
//!
//! Nothing is sorted. The visit's span of time is cut into so many buckets that few hold more than one event, and a
//! bit for each finds the first that is occupied. Events that do share a bucket are put in order by a heap.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::num::NonZero;

use bytemuck::Pod;
use tidewarp_model::Time;

use crate::envelope::Envelope;
use crate::pending::{Key, Pending, Slot};

const WORDS: usize = 64;
const BUCKETS: usize = 64 * WORDS;
/// In place of a bucket's slot: its events are in the crowd.
const CROWDED: Slot = Slot::MAX;

pub struct DueEvents<E> {
    /// A bit for each word of `occupied` that is not zero, and there a bit for each bucket that is not empty.
    occupied_words: u64,
    occupied: [u64; WORDS],
    /// Meaningful for the occupied buckets only.
    slots: [Slot; BUCKETS],
    crowd: BinaryHeap<Reverse<(Envelope<E>, Slot)>>,
    /// Buckets count from here, and are `2^shift` ticks long.
    earliest: Time,
    shift: u32,
}

impl<E: Pod + Ord> DueEvents<E> {
    pub fn new() -> Self {
        let (occupied, slots) = ([0; WORDS], [0; BUCKETS]);
        Self { occupied_words: 0, occupied, slots, crowd: BinaryHeap::new(), earliest: 0, shift: 0 }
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
            return self.push_to_crowd(bucket, slot, pending);
        }
        *word |= bit;
        self.occupied_words |= 1 << (bucket / 64);
        self.slots[bucket] = slot;
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<Slot> {
        let word = NonZero::new(self.occupied_words)?.trailing_zeros() as usize;
        let slot = self.slots[64 * word + NonZero::new(self.occupied[word])?.trailing_zeros() as usize];
        if slot == CROWDED {
            return self.pop_from_crowd();
        }
        self.clear_first(word);
        Some(slot)
    }

    /// Takes out the next event if the anti-message that was just popped cancels it.
    pub fn pop_cancelled_by(&mut self, anti: &Envelope<E>) -> Option<Slot> {
        self.crowd.peek().filter(|Reverse((next, _))| anti.cancels(next))?;
        self.pop_from_crowd()
    }

    #[cold]
    fn push_to_crowd(&mut self, bucket: usize, slot: Slot, pending: &Pending<E>) {
        for slot in [std::mem::replace(&mut self.slots[bucket], CROWDED), slot] {
            if slot != CROWDED {
                self.crowd.push(Reverse((pending.get(slot).envelope(), slot)));
            }
        }
    }

    #[cold]
    fn pop_from_crowd(&mut self) -> Option<Slot> {
        let Reverse((event, slot)) = self.crowd.pop()?;
        let bucket = self.bucket(event.time);
        if self.crowd.peek().is_none_or(|Reverse((next, _))| self.bucket(next.time) != bucket) {
            self.clear_first(bucket / 64);
        }
        Some(slot)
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
