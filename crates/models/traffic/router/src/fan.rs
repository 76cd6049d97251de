//! Searches that neighbouring origins share. `journal/fans.md` has the trials.
//!
//! One sweep finds the times on empty roads from 64 origins at once, side by side in the lanes of vectors. Those are perfect
//! bounds for a search backwards from a trip's destination, which therefore leaves the best route only to go round delays.
//! It has to guess when each link is entered, so its route is a candidate, for [`Roadmap::cost_of`] to judge.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Array, LpId};

use crate::roadmap::{ArcId, NEVER, Roadmap};

/// A fan has the origins from one multiple of this to the next.
pub const FAN_ORIGINS: LpId = 64;

/// A time in parts of [`UNIT_MS`]. Every processor has vector instructions for this type.
type Units = i16;
const UNIT_MS: u32 = 128;
/// Intersections within so much of each other are taken in any order, and corrected if need be.
const BUCKET: Units = 32;
/// Bounds count for this part more than they are, or slight delays would open every near tie. It loses 0.5% of the savings.
const HASTE: u32 = 16;
const UNPLACED: u32 = u32::MAX;

/// The open arcs, by the intersection that they enter: where each one's begin, and the arcs.
pub type Entrances = (Array<u32>, Array<Entrance>);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Entrance {
    from: LpId,
    empty_ms: u32,
    arc: ArcId,
}

/// A trip that wants a faster route.
#[derive(Clone, Copy)]
pub struct Wish {
    pub origin: LpId,
    pub goal: LpId,
    /// What its own route takes on empty roads, and how much longer it took.
    pub empty_ms: u32,
    pub delay_ms: u32,
    pub limit_ms: u32,
}

/// The sweep from some origins, as far as it has been needed. No answer depends on what it was asked before.
#[derive(Default)]
pub struct Fan {
    first_origin: Option<LpId>,
    /// By intersection, its place among the next two.
    places: Vec<u32>,
    reached: Vec<Reached>,
    times: Vec<Lanes>,
    /// The places to be scanned, by their least times. Those before `bucket` are empty.
    buckets: Vec<Vec<u32>>,
    bucket: usize,
    /// The search backwards: its labels, and the least that a route by each could take, above the complement of its number.
    labels: Vec<Label>,
    open: BinaryHeap<Reverse<u64>>,
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Lanes([Units; FAN_ORIGINS as usize]);

struct Reached {
    at: LpId,
    /// The number of its best label, if that is still there.
    label: u32,
    least: Units,
    is_due: bool,
}

#[derive(Clone, Copy)]
struct Label {
    at: LpId,
    /// The time from here to the goal, and the delays in that.
    units: u32,
    delay_ms: u32,
    /// The way on, and the number of the label that it leads to.
    arc: ArcId,
    next: u32,
}

#[inline]
fn units(ms: u32) -> Units {
    (ms.saturating_add(UNIT_MS / 2) / UNIT_MS).clamp(1, Units::MAX as u32) as Units
}

impl Lanes {
    const UNREACHED: Self = Self([Units::MAX; _]);

    /// Says whether any is sooner for coming by this link.
    #[inline(always)]
    fn improve(&mut self, before: &Self, link: Units) -> bool {
        let mut changes = 0;
        for (own, before) in self.0.iter_mut().zip(&before.0) {
            let least = before.saturating_add(link).min(*own);
            (changes, *own) = (changes | (least ^ *own), least);
        }
        changes != 0
    }
}

impl Roadmap {
    pub fn entrances(&self) -> Entrances {
        let open = || {
            let arcs =
                (0..self.intersections()).flat_map(|from| self.leaving(from).map(move |id| (from, id)));
            arcs.map(|(from, id)| (from, id, self.arc(id))).filter(|(.., arc)| arc.empty_ms != NEVER)
        };
        let mut starts = vec![0_u32; self.intersections() as usize + 1];
        open().for_each(|(.., arc)| starts[arc.to as usize] += 1);
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut entrances = vec![Entrance::zeroed(); starts[starts.len() - 1] as usize];
        open().for_each(|(from, id, arc)| {
            starts[arc.to as usize] -= 1;
            entrances[starts[arc.to as usize] as usize] = Entrance { from, empty_ms: arc.empty_ms, arc: id };
        });
        (starts.into(), entrances.into())
    }
}

impl Fan {
    /// A trip that takes longer on empty roads must search by itself.
    pub const LONGEST_MS: u32 = 3_600_000;

    /// A route that seems to be under the limit. It knows nothing of the roadmap's rules.
    #[inline]
    pub fn candidate(
        &mut self,
        graph: &Roadmap,
        (starts, entrances): &Entrances,
        wish: Wish,
        clock: impl Fn(ArcId, u32) -> u32,
    ) -> Option<Vec<ArcId>> {
        let (lane, limit) = ((wish.origin % FAN_ORIGINS) as usize, wish.limit_ms / UNIT_MS);
        let radius = units(wish.limit_ms.min(wish.empty_ms.saturating_add(wish.empty_ms / 8)));
        self.sweep(graph, wish.origin - lane as LpId, radius);
        let Self { places, reached, times, labels, open, .. } = self;
        // Beyond the radius, the sweep may or may not have been.
        let place_and_time = |at: LpId| {
            let place = places[at as usize] as usize;
            Some((place, times.get(place).map(|times| times.0[lane]).filter(|&time| time < radius)? as u32))
        };
        let (place, whole) = place_and_time(wish.goal)?;
        labels.clear();
        open.clear();
        reached[place].label = 0;
        labels.push(Label { at: wish.goal, units: 0, delay_ms: 0, arc: 0, next: 0 });
        let mut number = 0;
        while labels[number as usize].at != wish.origin {
            let here = labels[number as usize];
            let ways = &entrances[starts[here.at as usize] as usize..starts[here.at as usize + 1] as usize];
            let is_passable =
                number == 0 || ways.first().is_some_and(|way| !graph.arc(way.arc).enters_centroid);
            for &Entrance { from, empty_ms, arc } in if is_passable { ways } else { &[] } {
                let Some((place, before)) = place_and_time(from) else { continue };
                let known = labels.get(reached[place].label as usize).filter(|label| label.at == from);
                let most = known.map_or(limit.saturating_sub(before), |known| known.units);
                let least = here.units + units(empty_ms) as u32;
                if least >= most {
                    continue;
                }
                // The delays that it has not met yet are taken to lie evenly along the way.
                let unmet_ms = u64::from(wish.delay_ms.saturating_sub(here.delay_ms));
                let entered_ms =
                    before * UNIT_MS + (unmet_ms * u64::from(before.min(whole)) / u64::from(whole)) as u32;
                let delay_ms = (clock(arc, entered_ms) - entered_ms).saturating_sub(empty_ms);
                let units = least + delay_ms / UNIT_MS;
                if units < most {
                    reached[place].label = labels.len() as u32;
                    open.push(Reverse(
                        u64::from(units + before + before / HASTE) << 32 | u64::from(!reached[place].label),
                    ));
                    labels.push(Label {
                        at: from,
                        units,
                        delay_ms: here.delay_ms.saturating_add(delay_ms),
                        arc,
                        next: number,
                    });
                }
            }
            let is_best =
                |&number: &u32| reached[places[labels[number as usize].at as usize] as usize].label == number;
            number = std::iter::from_fn(|| open.pop()).map(|Reverse(key)| !key as u32).find(is_best)?;
        }
        let mut route = Vec::with_capacity(64);
        while number != 0 {
            route.push(labels[number as usize].arc);
            number = labels[number as usize].next;
        }
        Some(route)
    }

    /// Makes all times up to the radius exact.
    #[inline(never)]
    fn sweep(&mut self, graph: &Roadmap, first_origin: LpId, radius: Units) {
        // One that a panic cut short is begun again.
        if self.first_origin.take() != Some(first_origin) {
            self.begin(graph, first_origin);
        }
        while self.bucket <= (radius / BUCKET) as usize {
            let mut done = 0;
            while let Some(&place) = self.buckets[self.bucket].get(done) {
                done += 1;
                if std::mem::take(&mut self.reached[place as usize].is_due) {
                    self.scan(graph, place as usize);
                }
            }
            self.buckets[self.bucket].clear();
            self.bucket += 1;
        }
        self.first_origin = Some(first_origin);
    }

    fn begin(&mut self, graph: &Roadmap, first_origin: LpId) {
        self.places.resize(graph.intersections() as usize, UNPLACED);
        self.reached.drain(..).for_each(|it| self.places[it.at as usize] = UNPLACED);
        self.times.clear();
        self.buckets.resize((Units::MAX / BUCKET) as usize + 1, Vec::new());
        self.buckets.iter_mut().for_each(Vec::clear);
        self.bucket = 0;
        for (at, lane) in (first_origin..graph.intersections()).zip(0..FAN_ORIGINS) {
            self.places[at as usize] = lane;
            self.reached.push(Reached { at, label: 0, least: 0, is_due: true });
            self.times.push(Lanes::UNREACHED);
            self.times[lane as usize].0[lane as usize] = 0;
            self.buckets[0].push(lane);
        }
    }

    #[inline(always)]
    fn scan(&mut self, graph: &Roadmap, place: usize) {
        let (times, &Reached { at, least, .. }) = (self.times[place], &self.reached[place]);
        for arc in graph.leaving(at).map(|id| graph.arc(id)).filter(|arc| arc.empty_ms != NEVER) {
            let (link, place) = (units(arc.empty_ms), &mut self.places[arc.to as usize]);
            if *place == UNPLACED {
                *place = self.reached.len() as u32;
                self.reached.push(Reached { at: arc.to, label: 0, least: Units::MAX, is_due: false });
                self.times.push(Lanes::UNREACHED);
                graph.prefetch_leaving(arc.to);
            }
            if self.times[*place as usize].improve(&times, link) && !arc.enters_centroid {
                let (next, least) = (&mut self.reached[*place as usize], least.saturating_add(link));
                if !std::mem::replace(&mut next.is_due, true) || least < next.least {
                    next.least = next.least.min(least);
                    self.buckets[self.bucket.max((next.least / BUCKET) as usize)].push(*place);
                }
            }
        }
    }
}
