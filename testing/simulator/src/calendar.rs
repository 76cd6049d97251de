//! What is due to happen, in order of time and then of scheduling.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct Calendar<Event> {
    /// Nanoseconds, the count of events scheduled before, and a position in `events`.
    due: BinaryHeap<Reverse<(u64, u32, u32)>>,
    events: Vec<Option<Event>>,
    vacancies: Vec<u32>,
    scheduled: u32,
}

impl<Event> Calendar<Event> {
    pub fn new() -> Self {
        Self { due: BinaryHeap::new(), events: Vec::new(), vacancies: Vec::new(), scheduled: 0 }
    }

    pub fn add(&mut self, time: Duration, event: Event) {
        let position = self.vacancies.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[position as usize] = Some(event);
        self.scheduled += 1;
        self.due.push(Reverse((time.as_nanos() as u64, self.scheduled, position)));
    }

    pub fn take_next(&mut self) -> Option<(Duration, Event)> {
        let Reverse((time, _, position)) = self.due.pop()?;
        self.vacancies.push(position);
        Some((Duration::from_nanos(time), self.events[position as usize].take()?))
    }
}
