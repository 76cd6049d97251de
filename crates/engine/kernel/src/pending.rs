//! The events that wait in a tile between visits.
//!
//! They are not sorted until they are due. A visit scans for them instead, which reads memory in order, and
//! three rungs keep those scans short.

use bytemuck::Pod;
use tidewarp_model::{Time, prefetch, prefetch_run};

use crate::Sweep;
use crate::due_events::DueEvents;
use crate::envelope::Envelope;

/// Events within this many steps are scanned at every visit, and the rest about once in this many visits.
const SOON_STEPS: Time = 10;
const PREFETCHED_EVENTS: usize = 160;

pub struct Pending<E> {
    /// Behind the last horizon, so that a visit for a straggler scans nothing else.
    late: Rung<E>,
    soon: Rung<E>,
    far: Rung<E>,
    soon_from: Time,
    far_from: Time,
}

struct Rung<E> {
    events: Vec<Envelope<E>>,
    earliest: Time,
}

impl<E: Pod + Ord> Pending<E> {
    pub fn new() -> Self {
        Self { late: Rung::new(), soon: Rung::new(), far: Rung::new(), soon_from: 0, far_from: 0 }
    }

    /// Says whether memory had to grow.
    #[inline(always)]
    pub fn push(&mut self, event: Envelope<E>) -> bool {
        let rung = if event.time < self.soon_from {
            &mut self.late
        } else if event.time < self.far_from {
            &mut self.soon
        } else {
            &mut self.far
        };
        let grows = rung.events.len() == rung.events.capacity();
        rung.push(event);
        grows
    }

    pub fn earliest(&self) -> Time {
        self.late.earliest.min(self.soon.earliest).min(self.far.earliest)
    }

    /// Starts loading the first events that a visit scans. The processor follows a longer run by itself.
    pub fn prefetch_visit(&self) {
        prefetch_run(self.soon.events.as_ptr(), self.soon.events.len().min(PREFETCHED_EVENTS));
    }

    /// Moves the events before the horizon to the due events.
    pub fn take_due(&mut self, Sweep { horizon, step }: Sweep, due_events: &mut DueEvents<E>) {
        let (due, positions) = due_events.start(self.earliest(), horizon);
        if horizon.saturating_add(step) > self.far_from {
            self.far_from = horizon.saturating_add(step.saturating_mul(SOON_STEPS));
            self.far.take_before(self.far_from, positions, |event| self.soon.push(event));
        }
        for rung in [&mut self.late, &mut self.soon, &mut self.far] {
            rung.take_before(horizon, positions, |event| due.push(event));
        }
        self.soon_from = horizon;
    }

    pub fn iter(&self) -> impl Iterator<Item = &Envelope<E>> {
        self.rungs().into_iter().flat_map(|rung| &rung.events)
    }

    pub fn bytes(&self) -> usize {
        self.rungs().iter().map(|rung| rung.events.capacity()).sum::<usize>() * size_of::<Envelope<E>>()
    }

    pub fn shrink(&mut self) {
        for Rung { events, .. } in [&mut self.late, &mut self.soon, &mut self.far] {
            if events.capacity() > 4 * events.len() + 32 {
                events.shrink_to(2 * events.len());
            }
        }
    }

    fn rungs(&self) -> [&Rung<E>; 3] {
        [&self.late, &self.soon, &self.far]
    }
}

impl<E: Pod> Rung<E> {
    fn new() -> Self {
        Self { events: Vec::new(), earliest: Time::MAX }
    }

    #[inline(always)]
    fn push(&mut self, event: Envelope<E>) {
        self.earliest = self.earliest.min(event.time);
        self.events.push(event);
        prefetch(self.events.as_ptr_range().end.wrapping_add(2));
    }

    #[inline]
    fn take_before(&mut self, limit: Time, positions: &mut Vec<u32>, mut take: impl FnMut(Envelope<E>)) {
        if self.earliest >= limit {
            return;
        }
        // Whether an event is due is a coin toss, so the scan has no branch to guess wrongly.
        if positions.len() < self.events.len() {
            positions.resize(self.events.len(), 0);
        }
        let (mut found, mut earliest) = (0, Time::MAX);
        for (position, event) in self.events.iter().enumerate() {
            let is_due = event.time < limit;
            positions[found] = position as u32;
            found += usize::from(is_due);
            earliest = earliest.min(std::hint::select_unpredictable(is_due, Time::MAX, event.time));
        }
        self.earliest = earliest;
        for &position in positions[..found].iter().rev() {
            take(self.events.swap_remove(position as usize));
        }
    }
}
