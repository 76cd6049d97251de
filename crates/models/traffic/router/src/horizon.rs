//! The times on empty roads from 64 neighbouring origins, worked out from a hierarchy only for the intersections that are asked about.
//!
//! It joins two published ideas: sweeps with a lane for each source (Delling and others, 2011), and lazy potentials (Strasser and Zeitz, 2021).

use tidewarp_model::{LpId, prefetch};

use crate::hierarchy::{Hierarchy, Hop, Units};

/// A fan has the origins from one multiple of this to the next.
pub const FAN_ORIGINS: LpId = 64;

const UNPLACED: u32 = u32::MAX;
/// Marks a place that has only the times of ways up.
const UNFINISHED: u32 = 1 << 31;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Lanes([Units; FAN_ORIGINS as usize]);

impl Lanes {
    const UNREACHED: Self = Self([Units::MAX; _]);

    #[inline(always)]
    fn improve(&mut self, before: &Self, hop: Units) {
        for (own, before) in self.0.iter_mut().zip(&before.0) {
            *own = before.saturating_add(hop).min(*own);
        }
    }
}

/// No answer depends on what it was asked before.
#[derive(Default)]
pub(crate) struct Horizon {
    first_origin: Option<LpId>,
    /// By intersection, its place among the next two.
    places: Vec<u32>,
    reached: Vec<LpId>,
    times: Vec<Lanes>,
}

/// The times from one origin.
pub(crate) struct View<'a> {
    horizon: &'a mut Horizon,
    hierarchy: &'a Hierarchy,
    lane: usize,
}

impl View<'_> {
    /// `None` if it is too far to tell.
    #[inline(always)]
    pub fn time_to(&mut self, at: LpId) -> Option<Units> {
        let place = self.horizon.place(self.hierarchy, at);
        Some(self.horizon.times[place].0[self.lane]).filter(|&time| time < Units::MAX)
    }

    #[inline(always)]
    pub fn prefetch(&self, at: LpId) {
        if let Some(times) = self.horizon.times.get(self.horizon.places[at as usize] as usize) {
            prefetch(&times.0[self.lane]);
        }
    }
}

impl Horizon {
    #[inline]
    pub fn from<'a>(&'a mut self, hierarchy: &'a Hierarchy, origin: LpId) -> View<'a> {
        let lane = origin % FAN_ORIGINS;
        // One that a panic cut short is begun again.
        if self.first_origin.take() != Some(origin - lane) {
            self.begin(hierarchy, origin - lane);
        }
        self.first_origin = Some(origin - lane);
        View { horizon: self, hierarchy, lane: lane as usize }
    }

    fn begin(&mut self, hierarchy: &Hierarchy, first_origin: LpId) {
        let intersections = hierarchy.lists() / 2;
        self.places.resize(intersections as usize, UNPLACED);
        self.reached.drain(..).for_each(|at| self.places[at as usize] = UNPLACED);
        let origins = (first_origin..intersections).take(FAN_ORIGINS as usize);
        origins.clone().for_each(|at| self.climb(hierarchy, at));
        self.times.clear();
        self.times.resize(self.reached.len(), Lanes::UNREACHED);
        let place = |at: LpId| (self.places[at as usize] - UNFINISHED) as usize;
        origins.enumerate().for_each(|(lane, at)| self.times[place(at)].0[lane] = 0);
        for (own, &at) in self.reached.iter().enumerate().rev() {
            let times = self.times[own];
            for &Hop { far, units } in hierarchy.up_from(at) {
                self.times[place(far)].improve(&times, units as Units);
            }
        }
    }

    /// Places an intersection after all that lie above it.
    fn climb(&mut self, hierarchy: &Hierarchy, at: LpId) {
        if self.places[at as usize] == UNPLACED {
            hierarchy.up_from(at).iter().for_each(|hop| self.climb(hierarchy, hop.far));
            self.reached.push(at);
            self.places[at as usize] = self.reached.len() as u32 - 1 + UNFINISHED;
        }
    }

    /// Where its exact times are.
    #[inline(always)]
    fn place(&mut self, hierarchy: &Hierarchy, at: LpId) -> usize {
        match self.places[at as usize] {
            place @ ..UNFINISHED => place as usize,
            _ => self.finish(hierarchy, at),
        }
    }

    #[inline(never)]
    fn finish(&mut self, hierarchy: &Hierarchy, at: LpId) -> usize {
        let above = hierarchy.down_to(at);
        above.iter().for_each(|hop| _ = self.place(hierarchy, hop.far));
        let place = match self.places[at as usize] {
            UNPLACED => {
                self.reached.push(at);
                self.times.push(Lanes::UNREACHED);
                self.reached.len() - 1
            }
            place => (place - UNFINISHED) as usize,
        };
        let mut times = self.times[place];
        for &Hop { far, units } in above {
            times.improve(&self.times[self.places[far as usize] as usize], units as Units);
        }
        (self.times[place], self.places[at as usize]) = (times, place as u32);
        place
    }
}
