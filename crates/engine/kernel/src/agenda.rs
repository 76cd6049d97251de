//! The order of one visit's events. All tiles share one agenda, so it stays in the processor's cache.
//!
//! The events lie in one list, in the order in which they came or were sent, and never move. The visit's span of time is
//! cut into windows of a few dozen events, and each window is sorted into a *batch* when its turn comes.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Envelope, LpId, LpSet, Time};

const EVENTS_IN_A_WINDOW: usize = 22;
const WINDOW_ROOM: usize = 48;
/// The LPs of more events than this would leave the cache before their turn.
const MOST_FORESEEN: usize = 512;
/// A crowd overfills a window, as when every LP has an event at one time, but is too small to be a flood.
const MOST_IN_A_CROWD: usize = 256;
/// The room that a window keeps for the next crowd.
const KEPT_SPILL: usize = 64;
const MOST_WINDOWS: usize = 255;
/// A batch is broken off by a message that lands inside it, so a small visit has more windows than it needs.
const SMALL_VISITS_WINDOWS: usize = 8;
/// Events at or past the horizon are written to this window and not counted, which saves a branch that is a coin toss.
const NO_WINDOW: usize = MOST_WINDOWS;
/// The bits of a [`Scale`] under those of the window.
const FRACTION_BITS: u32 = 56;

/// An event's position in the list, and its LP's index in the tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Place {
    pub position: u32,
    pub index: u32,
}

#[derive(Clone, Copy, Zeroable)]
#[repr(C, align(64))]
struct Window {
    keys: [i16; WINDOW_ROOM],
    places: [Place; WINDOW_ROOM],
    /// With an odd number of cache lines, the windows do not all fall into the same few sets of the cache.
    _padding: [u8; 64],
}

/// Spreads times and LPs evenly over the windows, in fixed point. The first bits of the fraction are an event's key within its
/// window, and a lower key comes first.
#[derive(Clone, Copy, Default)]
struct Scale {
    earliest: Time,
    span: Time,
    for_a_tick: u64,
    for_an_lp: u64,
}

impl Scale {
    /// The window of an event that is so long after the earliest, and the fraction.
    #[inline(always)]
    fn point(&self, offset: Time, index: usize) -> u64 {
        offset.wrapping_mul(self.for_a_tick).wrapping_add(index as u64 * self.for_an_lp)
    }
}

pub struct Agenda {
    scale: Scale,
    windows: Box<[Window; MOST_WINDOWS + 1]>,
    counts: [u8; MOST_WINDOWS + 1],
    /// What has no room in each window.
    spills: Vec<Vec<Place>>,
    /// How many of each window's events have been prefetched for.
    foreseen: [u8; MOST_WINDOWS + 1],
    /// The window of the batch, and how many there are.
    open: usize,
    used: usize,
    /// The next event is last.
    pub batch: Vec<Place>,
    /// The positions of the tile's events that are not due. The rest of the list means nothing.
    later: Vec<u32>,
    later_count: usize,
    /// The events before this position have been filed.
    filed: usize,
}

impl Agenda {
    pub fn new() -> Self {
        let (scale, batch, later) = Default::default();
        let (windows, spills) = (bytemuck::zeroed_box(), vec![Vec::new(); MOST_WINDOWS + 1]);
        let counts = [0; MOST_WINDOWS + 1];
        Self {
            scale,
            windows,
            counts,
            spills,
            open: 0,
            foreseen: counts,
            used: 0,
            batch,
            later,
            later_count: 0,
            filed: 0,
        }
    }

    /// Begins a visit that is likely to have this many events.
    pub fn start(&mut self, times: Range<Time>, events: usize, lps: usize) {
        let windows = (events / EVENTS_IN_A_WINDOW).max((events / 8).min(SMALL_VISITS_WINDOWS));
        self.used = windows.clamp(1, MOST_WINDOWS);
        let span = times.end - times.start;
        let for_a_tick = ((self.used as u64) << FRACTION_BITS) / span;
        self.scale = Scale { earliest: times.start, span, for_a_tick, for_an_lp: for_a_tick / lps as u64 };
        self.open = 0;
        self.foreseen[..=self.used].fill(0);
    }

    /// Takes in what has been added to the list. Events for other tiles are copied out.
    #[inline(always)]
    pub fn file<E: Pod>(&mut self, events: &[Envelope<E>], lps: &LpSet, outgoing: &mut Vec<Envelope<E>>) {
        if self.later.len() < events.len() {
            self.later.resize(events.len(), 0);
        }
        if let Some(find) = lps.paged_finder() {
            self.file_by(events, find, outgoing);
        } else if let Some(find) = lps.range_finder() {
            self.file_by(events, find, outgoing);
        } else {
            self.file_by(events, |lp| lps.find(lp), outgoing);
        }
    }

    #[inline(never)]
    fn file_by<E: Pod>(
        &mut self,
        events: &[Envelope<E>],
        find: impl Fn(LpId) -> Option<usize>,
        outgoing: &mut Vec<Envelope<E>>,
    ) {
        let (scale, windows, later, mut later_count) =
            (&self.scale, &mut *self.windows, &mut self.later[..], self.later_count);
        for (event, position) in events[self.filed..].iter().zip(self.filed..) {
            let Some(index) = find(event.lp) else {
                push_apart(outgoing, event);
                continue;
            };
            let offset = event.time - scale.earliest;
            let point = scale.point(offset, index);
            let is_later = usize::from(offset >= scale.span);
            later[later_count] = position as u32;
            later_count += is_later;
            let window = usize::from((point >> FRACTION_BITS) as u8 | is_later.wrapping_neg() as u8);
            let count = usize::from(self.counts[window]);
            let place = Place { position: position as u32, index: index as u32 };
            if count >= WINDOW_ROOM {
                push_apart(&mut self.spills[window], &{ place });
                continue;
            }
            self.counts[window] = count as u8 + 1;
            self.counts[NO_WINDOW] = 0;
            let Window { keys, places, .. } = &mut windows[window];
            (keys[count], places[count]) = ((point >> (FRACTION_BITS - i16::BITS)) as i16 ^ i16::MIN, place);
        }
        (self.filed, self.later_count) = (events.len(), later_count);
    }

    /// Sees that the batch ends with the next event that has been filed, and gives that. `foresee` is shown the events
    /// that must be prefetched for now, if each one of the batch is to see to one that is [`Agenda::unforeseen`].
    #[inline(always)]
    pub fn advance<E: Pod + Ord>(
        &mut self,
        events: &[Envelope<E>],
        mut foresee: impl FnMut(&[Place]),
    ) -> Option<Place> {
        if self.batch.is_empty() && self.counts[self.open] == 0 {
            self.open = (self.open..self.used).find(|&window| self.counts[window] > 0)?;
        }
        let (open, next) = (self.open, self.open + 1);
        let count = self.counts[open];
        foresee(&self.windows[open].places[std::mem::take(&mut self.foreseen[open]).into()..count.into()]);
        if usize::from(count) == WINDOW_ROOM {
            foresee(&self.spills[open][..self.spills[open].len().min(MOST_FORESEEN)]);
        }
        let excess = (self.counts[next] - self.foreseen[next]).saturating_sub(count);
        foresee(&self.unforeseen()[..excess.into()]);
        self.foreseen[next] += excess;
        if self.counts[self.open] > 0 {
            self.sort(events);
        }
        self.batch.last().copied()
    }

    /// The next window's events that have not been prefetched for.
    pub fn unforeseen(&self) -> &[Place] {
        let next = self.open + 1;
        &self.windows[next].places[self.foreseen[next].into()..self.counts[next].into()]
    }

    pub fn note_foreseen(&mut self, count: usize) {
        self.foreseen[self.open + 1] += count.min(self.unforeseen().len()) as u8;
    }

    /// Ends a visit, and gives the positions of the tile's events that have not been taken.
    pub fn finish(&mut self, mut take: impl FnMut(usize)) {
        self.later[..self.later_count].iter().for_each(|&position| take(position as usize));
        for window in self.open..self.used {
            let count = std::mem::take(&mut self.counts[window]).into();
            self.windows[window].places[..count].iter().for_each(|place| take(place.position as usize));
            if count == WINDOW_ROOM {
                std::mem::take(&mut self.spills[window])
                    .iter()
                    .for_each(|place| take(place.position as usize));
            }
        }
        self.batch.drain(..).for_each(|place| take(place.position as usize));
        (self.filed, self.later_count) = (0, 0);
    }

    /// Returns the memory of a flood, between visits.
    pub fn shrink(&mut self, kept_bytes: usize) {
        self.batch.shrink_to(kept_bytes / size_of::<Place>());
        if size_of_val(&*self.later) > kept_bytes {
            self.later = Vec::new();
        }
    }

    /// Empties the open window into the batch.
    #[inline(never)]
    fn sort<E: Pod + Ord>(&mut self, events: &[Envelope<E>]) {
        let (window, batch) = (&self.windows[self.open], &mut self.batch);
        let places = &window.places[..std::mem::take(&mut self.counts[self.open]).into()];
        let event = |place: &Place| &events[place.position as usize];
        match places.len() {
            WINDOW_ROOM => {
                batch.extend(places);
                batch.append(&mut self.spills[self.open]);
                self.spills[self.open].shrink_to(KEPT_SPILL);
                if batch.len() <= MOST_IN_A_CROWD {
                    sort_crowd(self.scale, events, batch);
                } else {
                    // Most of a flood is in order from its last visit, which only this kind of sort makes use of.
                    batch.sort_by(|one, other| event(other).cmp(event(one)));
                }
            }
            _ if !batch.is_empty() => {
                for place in places {
                    batch.insert(batch.partition_point(|other| event(other) > event(place)), *place);
                }
            }
            ..=16 => place_by_rank::<16, E>(window, places.len(), events, batch),
            17..=24 => place_by_rank::<24, E>(window, places.len(), events, batch),
            25..=32 => place_by_rank::<32, E>(window, places.len(), events, batch),
            _ => place_by_rank::<WINDOW_ROOM, E>(window, places.len(), events, batch),
        }
    }
}

/// Keeps a rare copy out of a loop that is short of registers.
#[cold]
#[inline(never)]
fn push_apart<T: Copy>(list: &mut Vec<T>, value: &T) {
    list.push(*value);
}

/// Puts the next event last. Whole numbers are sorted with hardly a branch, so only events that tie are compared.
fn sort_crowd<E: Pod + Ord>(scale: Scale, events: &[Envelope<E>], batch: &mut [Place]) {
    const SLOTS: u64 = MOST_IN_A_CROWD as u64;
    let event = |place: &Place| &events[place.position as usize];
    let (mut keys, mut places) = ([0; MOST_IN_A_CROWD], [Place::zeroed(); MOST_IN_A_CROWD]);
    let keys = &mut keys[..batch.len()];
    for (slot, place) in batch.iter().enumerate() {
        let point = scale.point(event(place).time - scale.earliest, place.index as usize);
        (keys[slot], places[slot]) = (!point / SLOTS * SLOTS + slot as u64, *place);
    }
    keys.sort_unstable();
    let unsorted = |key: &u64| &places[(key % SLOTS) as usize];
    for ties in keys.chunk_by_mut(|one, other| one / SLOTS == other / SLOTS).filter(|ties| ties.len() > 1) {
        ties.sort_unstable_by(|one, other| event(unsorted(other)).cmp(event(unsorted(one))));
    }
    batch.iter_mut().zip(&*keys).for_each(|(place, key)| *place = *unsorted(key));
}

/// An event's place is the number of greater keys. Counting them takes no branch, and the compiler does several at once.
#[inline(always)]
fn place_by_rank<const LANES: usize, E: Pod + Ord>(
    Window { keys, places, .. }: &Window,
    count: usize,
    events: &[Envelope<E>],
    batch: &mut Vec<Place>,
) {
    let ranks = count_greater::<LANES>(keys, count);
    batch.extend_from_slice(&places[..LANES]);
    let (lanes, mut sum) = (&mut batch[..LANES], 0);
    for (&rank, &place) in ranks.iter().zip(places).take(count) {
        (lanes[usize::from(rank)], sum) = (place, sum + usize::from(rank));
    }
    batch.truncate(count);
    if sum == count * (count - 1) / 2 {
        return;
    }
    // Some keys are equal.
    let (event, mut taken) = (|place: Place| &events[place.position as usize], 0_u64);
    for (rank, &place) in ranks.iter().map(|&rank| rank as usize).zip(&places[..count]) {
        let mut at = rank;
        if taken >> rank & 1 == 1 {
            std::hint::cold_path();
            at += (taken >> rank).trailing_ones() as usize;
            taken |= 1 << at;
            while at > rank && event(batch[at - 1]) < event(place) {
                (batch[at], at) = (batch[at - 1], at - 1);
            }
        }
        taken |= 1 << rank;
        batch[at] = place;
    }
}

#[inline(never)]
fn count_greater<const LANES: usize>(keys: &[i16; WINDOW_ROOM], count: usize) -> [u16; LANES] {
    let mut ranks = [0; LANES];
    for other in &keys[..count] {
        // Hiding it keeps the compiler from vectorising the outer loop.
        let other = *std::hint::black_box(other);
        ranks.iter_mut().zip(keys).for_each(|(rank, &key)| *rank += u16::from(other > key));
    }
    ranks
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn sparse_and_massed_events_come_out_in_order() {
        let (mut agenda, lps) = (Agenda::new(), LpSet::from(0..7));
        for (count, delay) in
            [(10_000, 50), (50, 1 << 40), (3000, 100_000), (200, 3), (100, 1), (500, 1 << 27)]
        {
            let after = |now: Time, draw: u64| {
                Envelope::new(now + 1 + mix(draw) % delay, now, draw as u32 % 7, draw % 3)
            };
            let (mut events, mut draws) = (Vec::from_iter((0..count).map(|draw| after(0, draw))), 0..);
            let mut expected = BinaryHeap::from_iter(events.iter().copied().map(Reverse));
            agenda.start(0..2 * delay, 2 * events.len(), lps.len());
            agenda.file(&events, &lps, &mut Vec::new());
            while let Some(place) = agenda.advance(&events, |_| {}) {
                let Reverse(event) = expected.pop().unwrap();
                assert!(events[place.position as usize] == event && place.index == { event.lp });
                agenda.batch.pop();
                events.push(after(event.time, draws.next().unwrap()));
                expected.push(Reverse(events[events.len() - 1]));
                agenda.file(&events, &lps, &mut Vec::new());
            }
            let mut left = Vec::new();
            agenda.finish(|position| left.push(Reverse(events[position])));
            left.sort_unstable();
            assert!(left == expected.into_sorted_vec() && left.iter().all(|it| it.0.time >= 2 * delay));
        }
    }
}
