//! The events that wait in a tile: a ladder of unsorted lists, each reaching further ahead than the one below.
//!
//! A visit takes the lowest two whole, and a higher one is spread over the others once it has something due. The limits
//! between the rungs only save work. An event may lie on any rung, so they can follow the pace as it changes.

use bytemuck::Pod;
use tidewarp_model::{Envelope, Prefetcher, Time, prefetch};

use crate::tile::KEPT_BYTES;

/// How many strides past the tile's horizon each rung ends. One more has all that is later.
const REACHES: [Time; 4] = [0, 1, 6, 32];
const RUNGS: usize = REACHES.len() + 1;
/// A visit takes no rung from this one up.
const FAR: usize = 2;
/// Where a flood is cut is judged from this many of its events.
const SAMPLES: usize = 64;
/// Looking for pairs takes a sort, so it waits until one event in this many may be an anti-message.
const EVENTS_FOR_EACH_ANTI: usize = 16;
const SPARE_EVENTS: usize = 16;
const WRITE_AHEAD_BYTES: usize = 192;

#[repr(C)]
pub struct Pending<E> {
    limits: [Time; REACHES.len()],
    /// No fewer than the anti-messages that have come since they were last looked for.
    new_antis: usize,
    rungs: [Rung<E>; RUNGS],
}

struct Rung<E> {
    events: Vec<Envelope<E>>,
    earliest: Time,
}

impl<E: Pod + Ord> Pending<E> {
    /// What an event is taken to need, with the spare room in its list and the copy that a cut makes.
    pub const EVENT_BYTES: usize = size_of::<Envelope<E>>() + 64;
    /// A visit takes about this many at most, unless more are due at one time.
    pub const MOST_DUE: usize = KEPT_BYTES / size_of::<Envelope<E>>() + 16;

    pub fn new() -> Self {
        let rungs = std::array::from_fn(|_| Rung { events: Vec::new(), earliest: Time::MAX });
        Self { limits: [0; REACHES.len()], new_antis: 0, rungs }
    }

    /// Says whether memory had to grow.
    #[inline(always)]
    pub fn push(&mut self, event: &Envelope<E>) -> bool {
        let time = event.time;
        let rung = self.limits.iter().map(|&limit| usize::from(time >= limit)).sum::<usize>();
        let Rung { events, earliest } = &mut self.rungs[rung];
        *earliest = time.min(*earliest);
        self.new_antis += usize::from(event.is_anti());
        prefetch(events.as_ptr_range().end.wrapping_byte_add(WRITE_AHEAD_BYTES));
        let grows = events.len() == events.capacity();
        if grows {
            grow(events);
        }
        events.push(*event);
        grows
    }

    /// Asks for what [`Pending::push`] reads.
    #[inline(always)]
    pub fn prefetch_rungs(&self) {
        [0, 64, 128]
            .into_iter()
            .for_each(|offset| prefetch(std::ptr::from_ref(self).wrapping_byte_add(offset)));
    }

    /// Asks for where [`Pending::push`] writes, on the rungs that a visit does not read.
    pub fn prefetch_ends(&self) {
        self.rungs[FAR..RUNGS - 1].iter().for_each(|rung| prefetch_end(&rung.events));
    }

    pub fn earliest(&self) -> Time {
        self.rungs.iter().map(|rung| rung.earliest).fold(Time::MAX, Time::min)
    }

    /// That of the last visit.
    pub fn horizon(&self) -> Time {
        self.limits[0]
    }

    /// Asks for what [`Pending::take_due`] reads.
    pub fn prefetch(&self, horizon: Time, lines: &mut Prefetcher) {
        for rung in self.rungs.iter().filter(|rung| rung.earliest < horizon) {
            lines.add_all(&rung.events);
        }
    }

    /// Moves all the events before a horizon, and perhaps some later ones, to an empty list. Gives the horizon, which is
    /// nearer if there is a flood, and the number of events that it had to file afresh. `stride` is how far the next horizon is
    /// likely to lie past this one.
    pub fn take_due(&mut self, mut horizon: Time, stride: Time, due: &mut Vec<Envelope<E>>) -> (Time, usize) {
        self.aim(horizon, stride);
        let mut spread = self.spread_due(FAR, horizon, due);
        let near =
            || self.rungs[..FAR].iter().filter(|rung| rung.earliest < horizon).map(|rung| &rung.events);
        let count: usize = near().map(Vec::len).sum();
        if count > Self::MOST_DUE {
            let sample = near().flatten().step_by(count.div_ceil(SAMPLES)).map(|event| event.time);
            let (mut times, earliest) = (Vec::from_iter(sample), self.earliest());
            let place = times.len() * Self::MOST_DUE / 2 / count;
            horizon = (*times.select_nth_unstable(place).1).clamp(earliest + 1, horizon);
            self.aim(horizon, stride.min(horizon - earliest));
            spread += self.spread_due(0, horizon, due);
        }
        for rung in self.rungs[..FAR].iter_mut().filter(|rung| rung.earliest < horizon) {
            if rung.events.len() > Self::MOST_DUE && due.is_empty() {
                *due = std::mem::take(&mut rung.events);
            }
            rung.move_to(due);
        }
        (horizon, spread)
    }

    /// A limit moves on only when the rung above it is spread, or that would have something due every time.
    fn aim(&mut self, horizon: Time, stride: Time) {
        let mut below = horizon;
        for (rung, reach) in REACHES.into_iter().enumerate() {
            let ideal = horizon.saturating_add(stride.saturating_mul(reach));
            let moves_on = rung < FAR || self.rungs[rung + 1].earliest < horizon;
            below = if moves_on { ideal } else { self.limits[rung].clamp(below, ideal) };
            self.limits[rung] = below;
        }
    }

    /// Files afresh the events of each rung that has something due, from one up. `spare` is empty, and is left so.
    /// Gives their number.
    fn spread_due(&mut self, lowest: usize, horizon: Time, spare: &mut Vec<Envelope<E>>) -> usize {
        let (mut due, mut spread) = ([false; RUNGS], 0);
        due.iter_mut().zip(&self.rungs).skip(lowest).for_each(|(due, rung)| *due = rung.earliest < horizon);
        for rung in (0..RUNGS).filter(|&rung| due[rung]) {
            spread += self.rungs[rung].events.len();
            if self.rungs[rung].events.len() <= Self::MOST_DUE {
                self.rungs[rung].move_to(spare);
                spare.iter().for_each(|event| _ = self.push(event));
                spare.clear();
                continue;
            }
            // A flood is not to be held twice. It keeps the order that a visit left it in, which spares the next a sort.
            let mut events = std::mem::take(&mut self.rungs[rung].events);
            self.rungs[rung].earliest = Time::MAX;
            events.reverse();
            while !events.is_empty() {
                let rest = events.len().saturating_sub(Self::MOST_DUE);
                events.drain(rest..).rev().for_each(|event| _ = self.push(&event));
                events.shrink_to_fit();
            }
        }
        spread
    }

    pub fn lists(&self) -> impl Iterator<Item = &[Envelope<E>]> {
        self.rungs.iter().map(|rung| &rung.events[..])
    }

    pub fn count(&self) -> usize {
        self.lists().map(<[_]>::len).sum()
    }

    pub fn bytes(&self) -> usize {
        self.rungs.iter().map(|rung| rung.events.capacity()).sum::<usize>() * size_of::<Envelope<E>>()
    }

    /// Returns memory if nearly all of it is unused.
    pub fn shrink(&mut self) {
        self.fit(6);
    }

    /// Returns all the memory that is worth the trouble. Pairs of event and anti-message would otherwise wait until they
    /// were due.
    pub fn squeeze(&mut self, may_annihilate: bool) {
        if may_annihilate && self.new_antis * EVENTS_FOR_EACH_ANTI > self.count() {
            // Those that are filed again count again, and most have gone by now.
            self.new_antis = self.lists().flatten().filter(|event| event.is_anti()).count();
        }
        if may_annihilate && self.new_antis * EVENTS_FOR_EACH_ANTI > self.count() {
            let mut events = self.take_all();
            annihilate(&mut events);
            let earliest = events.iter().map(|event| event.time).fold(Time::MAX, Time::min);
            self.rungs[RUNGS - 1] = Rung { events, earliest };
        }
        self.fit(if self.count() > Self::MOST_DUE { 1 } else { 3 });
    }

    /// The rungs fill and empty in turn, so their spare room is judged together.
    fn fit(&mut self, slack: usize) {
        let allowed = slack * self.count() + self.count() / 4 + 2 * SPARE_EVENTS;
        if self.bytes() > allowed * size_of::<Envelope<E>>() {
            self.rungs.iter_mut().for_each(|rung| rung.events.shrink_to_fit());
        }
    }

    pub fn take_all(&mut self) -> Vec<Envelope<E>> {
        let count = self.count();
        let mut lists = std::mem::replace(self, Self::new()).rungs.map(|rung| rung.events);
        lists.sort_unstable_by_key(Vec::len);
        let [others @ .., mut all] = lists;
        all.reserve_exact(count - all.len());
        others.into_iter().for_each(|events| all.extend(events));
        all
    }
}

impl<E: Pod> Rung<E> {
    fn move_to(&mut self, events: &mut Vec<Envelope<E>>) {
        events.append(&mut self.events);
        self.earliest = Time::MAX;
    }
}

/// Asks for the lines that a list's next values will be written to.
pub fn prefetch_end<T>(list: &[T]) {
    if !list.is_empty() {
        let end = list.as_ptr_range().end;
        (0..WRITE_AHEAD_BYTES).step_by(64).for_each(|ahead| prefetch(end.wrapping_byte_add(ahead)));
    }
}

/// Events are much of a busy tile's memory, so doubling their list would waste too much.
#[cold]
fn grow<T>(events: &mut Vec<T>) {
    events.reserve_exact((events.len() / 8).max(events.len().min(512) / 2) + 4);
}

/// Drops every pair of event and anti-message. What is left is in no particular order.
pub fn annihilate<E: Pod + Ord>(events: &mut Vec<Envelope<E>>) {
    if !events.iter().any(Envelope::is_anti) {
        return;
    }
    // Only the events that may have an anti-message need sorting, so a sieve gathers them at the end.
    let hole = |event: &Envelope<E>| {
        ((event.time ^ u64::from(event.lp) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 52) as usize
    };
    let mut sieve = [0_u64; 64];
    events.iter().filter(|event| event.is_anti()).map(hole).for_each(|it| sieve[it / 64] |= 1 << (it % 64));
    let mut first = events.len();
    for index in (0..first).rev() {
        let hole = hole(&events[index]);
        if sieve[hole / 64] >> (hole % 64) & 1 == 1 {
            first -= 1;
            events.swap(index, first);
        }
    }
    events[first..].sort_unstable();
    let mut kept = first;
    for index in first..events.len() {
        if kept > 0 && events[kept - 1].cancels(&events[index]) {
            kept -= 1;
        } else {
            events[kept] = events[index];
            kept += 1;
        }
    }
    events.truncate(kept);
}
