//! The events of one visit, in order. All tiles share one agenda, so it stays in the processor's cache.

use bytemuck::Pod;
use tidewarp_model::Time;

use crate::envelope::Envelope;

pub struct Agenda<E> {
    /// They stay where they are put. Only their keys are moved about.
    events: Vec<Envelope<E>>,
    /// A rough time in the high half and a position in `events` in the low half. The next event's is last.
    keys: Vec<u64>,
    /// Rough times count back from here, in units that make them fit.
    horizon: Time,
    shift: u32,
    scratch: Vec<u32>,
}

impl<E: Pod + Ord> Agenda<E> {
    pub fn new() -> Self {
        Self { events: Vec::new(), keys: Vec::new(), horizon: 0, shift: 0, scratch: Vec::new() }
    }

    /// Lends out the empty list of events, and some scratch space. [`Agenda::sort`] must follow.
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
        self.keys.insert(place, key);
        self.events.push(event);
    }

    pub fn peek(&self) -> Option<&Envelope<E>> {
        self.keys.last().map(|&key| self.event(key))
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<&Envelope<E>> {
        self.keys.pop().map(|key| self.event(key))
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
