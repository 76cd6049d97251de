//! The events of one visit, in order. All tiles share one list, so it stays in the processor's cache.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytemuck::Pod;
use tidewarp_model::Time;

use crate::envelope::Envelope;

/// Making room for a key moves those that are due before it. Past this many, a heap is cheaper.
const MOST_KEYS_MOVED: usize = 2048;

pub struct DueEvents<E> {
    /// They stay where they are put. Only their keys are moved about.
    events: Vec<Envelope<E>>,
    /// A rough time in the high half and a position in `events` in the low half. The next event's is last.
    keys: Vec<u64>,
    /// Events that fell due far down a long list. None of them is the next event.
    crowd: BinaryHeap<Reverse<Envelope<E>>>,
    /// Rough times count back from here, in units that make them fit.
    horizon: Time,
    shift: u32,
    scratch: Vec<u32>,
}

impl<E: Pod + Ord> DueEvents<E> {
    pub fn new() -> Self {
        let (events, keys, crowd, scratch) = Default::default();
        Self { events, keys, crowd, horizon: 0, shift: 0, scratch }
    }

    /// Lends out the empty list of events, and some scratch space. [`DueEvents::sort`] must follow.
    pub fn start(&mut self, earliest: Time, horizon: Time) -> (&mut Vec<Envelope<E>>, &mut Vec<u32>) {
        self.events.clear();
        (self.horizon, self.shift) = (horizon, 32u32.saturating_sub((horizon - earliest).leading_zeros()));
        (&mut self.events, &mut self.scratch)
    }

    /// In no particular order.
    pub fn events(&self) -> &[Envelope<E>] {
        &self.events
    }

    pub fn sort(&mut self) {
        let mut keys = std::mem::take(&mut self.keys);
        keys.extend(self.events.iter().zip(0..).map(|(event, position)| self.key(event.time, position)));
        keys.sort_unstable();
        for ties in keys.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|ties| ties.len() > 1) {
            ties.sort_unstable_by(|&a, &b| self.event(b).cmp(self.event(a)));
        }
        self.keys = keys;
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// For an event that falls due during the visit.
    #[inline]
    pub fn push(&mut self, event: Envelope<E>) {
        let key = self.key(event.time, self.events.len() as u32);
        let mut place = self.keys.partition_point(|&other| other < key);
        if place > 0 && self.keys[place - 1] >> 32 == key >> 32 {
            place = self.keys[..place].partition_point(|&other| *self.event(other) > event);
        }
        if self.keys.len() - place > MOST_KEYS_MOVED {
            return self.crowd.push(Reverse(event));
        }
        self.keys.insert(place, key);
        self.events.push(event);
    }

    pub fn peek(&self) -> Option<&Envelope<E>> {
        self.keys.last().map(|&key| self.event(key))
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<&Envelope<E>> {
        let key = self.keys.pop()?;
        if !self.crowd.is_empty() {
            self.admit_from_crowd();
        }
        Some(self.event(key))
    }

    #[cold]
    fn admit_from_crowd(&mut self) {
        if let Some(&Reverse(first)) = self.crowd.peek()
            && self.peek().is_none_or(|next| first < *next)
        {
            self.crowd.pop();
            self.push(first);
        }
    }

    #[inline(always)]
    fn key(&self, time: Time, position: u32) -> u64 {
        (self.horizon - time) >> self.shift << 32 | u64::from(position)
    }

    #[inline(always)]
    fn event(&self, key: u64) -> &Envelope<E> {
        &self.events[key as u32 as usize]
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::Sent;
    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn massed_events_come_out_in_order() {
        let after = |now: Time, draw: u64| {
            Envelope::new(now, &Sent { time: now + 1 + mix(draw) % 50, to: draw as u32 % 7, event: draw % 3 })
        };
        let first = (0..5 * MOST_KEYS_MOVED as u64).map(|draw| after(0, draw));
        let mut expected: BinaryHeap<_> = first.clone().map(Reverse).collect();
        let mut due_events = DueEvents::new();
        due_events.start(0, 200).0.extend(first);
        due_events.sort();
        let (mut draws, mut was_crowded) = (0.., false);
        while let Some(Reverse(event)) = expected.pop() {
            assert!(due_events.pop() == Some(&event));
            if event.time < 100 {
                let next = after(event.time, draws.next().unwrap());
                due_events.push(next);
                expected.push(Reverse(next));
            }
            was_crowded |= !due_events.crowd.is_empty();
        }
        assert!(was_crowded && due_events.pop().is_none());
    }
}
