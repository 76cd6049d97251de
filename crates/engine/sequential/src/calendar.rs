//! The pending events. One heap of millions would miss the cache at every level, so later events wait
//! unsorted in pages, and each page is sorted when its turn comes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use tidewarp_model::{LpId, Time, prefetch};

/// The order of the fields is the order of handling.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event<Content> {
    pub time: Time,
    pub lp: LpId,
    pub content: Content,
    pub sent: Time,
}

pub struct Calendar<Content> {
    /// A page spans `2^page_bits` ticks.
    page_bits: u32,
    open_page: Option<u64>,
    /// What the open page held when it was opened, latest first.
    sorted: Vec<Event<Content>>,
    /// What was added to the open page since.
    added: BinaryHeap<Reverse<Event<Content>>>,
    later: BTreeMap<u64, Vec<Event<Content>>>,
}

impl<Content: Copy + Ord> Calendar<Content> {
    pub fn new(typical_delay: Time) -> Self {
        let page_bits = (typical_delay / 16).max(1).ilog2();
        Self {
            page_bits,
            open_page: None,
            sorted: Vec::new(),
            added: BinaryHeap::new(),
            later: BTreeMap::new(),
        }
    }

    pub fn push(&mut self, event: Event<Content>) {
        let page = event.time >> self.page_bits;
        if Some(page) <= self.open_page {
            self.added.push(Reverse(event));
        } else {
            let events = self.later.entry(page).or_default();
            events.push(event);
            // Thousands of pages fill at once, so the place for a page's next event is seldom in the cache.
            prefetch(events.as_ptr().wrapping_add(events.len() + 1));
        }
    }

    /// Takes the first event, if it is due before `end`.
    pub fn pop_before(&mut self, end: Time) -> Option<Event<Content>> {
        if self.sorted.is_empty() && self.added.is_empty() {
            let (page, events) = self.later.pop_first()?;
            (self.open_page, self.sorted) = (Some(page), events);
            self.sorted.sort_unstable_by(|left, right| right.cmp(left));
        }
        match self.added.peek() {
            Some(Reverse(added)) if self.sorted.last().is_none_or(|sorted| added < sorted) => {
                (added.time < end).then(|| self.added.pop())?.map(|Reverse(event)| event)
            }
            _ => self.sorted.pop_if(|event| event.time < end),
        }
    }

    /// Most of the events that come next, in order.
    pub fn upcoming(&self) -> impl Iterator<Item = &Event<Content>> {
        self.sorted.iter().rev()
    }

    /// Takes every event, in no order.
    pub fn drain(&mut self) -> impl Iterator<Item = Event<Content>> {
        let later = std::mem::take(&mut self.later).into_values().flatten();
        self.sorted.drain(..).chain(self.added.drain().map(|Reverse(event)| event)).chain(later)
    }
}
