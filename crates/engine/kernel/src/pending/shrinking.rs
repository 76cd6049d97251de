//! Giving back the memory of events that have gone.

use bytemuck::Pod;
use tidewarp_model::Time;

use super::{Pending, Slot};
use crate::envelope::Envelope;

/// Looking for pairs takes a pass over all the events, so it waits until one in this many may be an anti-message.
const EVENTS_FOR_EACH_ANTI: usize = 16;
const SPARE_EVENTS: usize = 32;

impl<E: Pod + Ord> Pending<E> {
    /// Returns memory if most slots are vacant.
    pub fn shrink(&mut self) {
        let count = self.slots.len() - self.vacant.len();
        if self.slots.len() > 3 * count + SPARE_EVENTS {
            self.close_gaps(count / 2);
            self.inbox.shrink_to_fit();
        }
    }

    /// Returns all the memory that is worth the trouble.
    pub fn squeeze(&mut self, may_annihilate: bool) {
        if may_annihilate && self.new_antis * EVENTS_FOR_EACH_ANTI > self.count() {
            self.annihilate();
        }
        if self.vacant.len() > self.slots.len() / 4 + SPARE_EVENTS {
            self.close_gaps(0);
        }
        self.inbox.shrink_to(2 * self.inbox.len() + SPARE_EVENTS);
        self.rungs.iter_mut().for_each(|keys| keys.shrink_to(2 * keys.len() + SPARE_EVENTS));
    }

    /// Moves the last events into the vacant slots.
    fn close_gaps(&mut self, spare: usize) {
        let count = self.slots.len() - self.vacant.len();
        let mut gaps = std::mem::take(&mut self.vacant).into_iter().filter(|&slot| slot < count as Slot);
        for keys in &mut self.rungs {
            for (key, gap) in keys.iter_mut().filter(|key| key.slot >= count as Slot).zip(&mut gaps) {
                self.slots[gap as usize] = self.slots[key.slot as usize];
                key.slot = gap;
            }
            keys.shrink_to(2 * keys.len());
        }
        self.slots.truncate(count);
        self.slots.shrink_to(count + spare);
    }

    /// Drops every pair of event and anti-message, which would otherwise wait until they were due.
    fn annihilate(&mut self) {
        self.new_antis = 0;
        let mut antis: Vec<_> = self.iter().filter(Envelope::is_anti).collect();
        antis.sort_unstable();
        // At the first of each run of equal anti-messages, how many of them have found an event.
        let mut pairs = vec![0_u32; antis.len()];
        let first = |anti: Envelope<E>| antis.partition_point(|other| *other < anti);
        self.remove(|event| {
            let first = first(event.anti());
            let next = pairs.get(first).and_then(|&pairs| antis.get(first + pairs as usize));
            next.is_some_and(|anti| anti.cancels(&event)).then(|| pairs[first] += 1).is_some()
        });
        self.remove(|event| {
            let first = event.is_anti().then(|| first(event));
            first.filter(|&first| pairs[first] > 0).map(|first| pairs[first] -= 1).is_some()
        });
    }

    fn remove(&mut self, mut is_gone: impl FnMut(Envelope<E>) -> bool) {
        for (keys, earliest) in self.rungs.iter_mut().zip(&mut self.earliest) {
            let gone = keys.extract_if(.., |key| is_gone(self.slots[key.slot as usize].envelope()));
            self.vacant.extend(gone.map(|key| key.slot));
            *earliest = keys.iter().map(|key| key.time).min().unwrap_or(Time::MAX);
        }
        self.inbox.retain(|&event| !is_gone(event));
        self.earliest_in_inbox = self.inbox.iter().map(|event| event.time).min().unwrap_or(Time::MAX);
    }
}
