//! The events of one visit, in order. All tiles share one agenda, so it stays in the processor's cache.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytemuck::Pod;
use tidewarp_model::Time;

use crate::envelope::Envelope;

pub struct Agenda<E> {
    due: Vec<Envelope<E>>,
    /// A time in the high half and a position in `due` in the low half: cheaper to sort than the events.
    order: Vec<u64>,
    next: usize,
    /// Events that fell due during the visit.
    added: BinaryHeap<Reverse<Envelope<E>>>,
    scratch: Vec<u32>,
}

impl<E: Pod + Ord> Agenda<E> {
    pub fn new() -> Self {
        Self { due: Vec::new(), order: Vec::new(), next: 0, added: BinaryHeap::new(), scratch: Vec::new() }
    }

    /// Lends out the empty list of due events, and some scratch space. [`Agenda::sort`] must follow.
    pub fn start(&mut self) -> (&mut Vec<Envelope<E>>, &mut Vec<u32>) {
        self.due.clear();
        (&mut self.due, &mut self.scratch)
    }

    pub fn sort(&mut self) {
        let Self { due, order, .. } = self;
        let (first, last) =
            due.iter().fold((Time::MAX, 0), |(low, high), event| (low.min(event.time), high.max(event.time)));
        let shift = 32u32.saturating_sub(last.saturating_sub(first).leading_zeros());
        order.clear();
        order.extend(
            due.iter().zip(0..).map(|(event, position)| (event.time - first) >> shift << 32 | position),
        );
        order.sort_unstable();
        for ties in order.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|ties| ties.len() > 1) {
            ties.sort_unstable_by_key(|&key| &due[key as u32 as usize]);
        }
        self.next = 0;
    }

    /// The events that were due when the visit began, in no order.
    pub fn due(&self) -> &[Envelope<E>] {
        &self.due
    }

    pub fn len(&self) -> usize {
        self.order.len() - self.next + self.added.len()
    }

    #[inline]
    pub fn push(&mut self, event: Envelope<E>) {
        self.added.push(Reverse(event));
    }

    pub fn peek(&self) -> Option<&Envelope<E>> {
        self.next_due().into_iter().chain(self.added.peek().map(|added| &added.0)).min()
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Envelope<E>> {
        match self.next_due() {
            Some(&due) if self.added.peek().is_none_or(|added| due <= added.0) => {
                self.next += 1;
                Some(due)
            }
            _ => self.added.pop().map(|added| added.0),
        }
    }

    #[inline]
    fn next_due(&self) -> Option<&Envelope<E>> {
        self.order.get(self.next).map(|&key| &self.due[key as u32 as usize])
    }
}
