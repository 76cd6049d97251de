//! The time of each tile's next event. The earliest of them is asked for far more often than it changes.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use tidewarp_model::Time;

#[derive(Default)]
pub struct NextTimes {
    times: Vec<Time>,
    earliest: Cell<Option<Time>>,
}

impl NextTimes {
    pub fn earliest(&self) -> Time {
        let earliest = self.earliest.get().or_else(|| self.times.iter().copied().min());
        self.earliest.set(earliest);
        earliest.unwrap_or(Time::MAX)
    }
}

impl Deref for NextTimes {
    type Target = Vec<Time>;

    fn deref(&self) -> &Vec<Time> {
        &self.times
    }
}

impl DerefMut for NextTimes {
    fn deref_mut(&mut self) -> &mut Vec<Time> {
        self.earliest.set(None);
        &mut self.times
    }
}
