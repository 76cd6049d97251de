//! A wave is a run of trip numbers that share a span of time and a distribution of origins.

use std::ops::Range;

use tidewarp_model::{LpId, Time};

use super::bell::{Bell, WHOLE_BITS};
use crate::synthetic_city::fraction;
use crate::synthetic_city::lattice::Lattice;

/// The intersections in a square of a large city.
pub const LOT: u32 = 64;
/// A curve of at least this standard deviation, in blocks, is taken to be flat across a lot.
const FLAT_ACROSS_A_LOT: f64 = 16.0;

#[derive(Clone)]
pub struct Wave {
    pub trips: Range<u32>,
    pub timing: Timing,
    pub origins: Origins,
    /// Where the trips are bound, if not simply a trip's length away.
    pub pull: Option<Pull>,
}

/// Given its origin, a hot spot's trip ends near a point between that and the spot's centre.
#[derive(Clone, Copy)]
pub struct Pull {
    pub centre: [f64; 2],
    /// How far towards the origin that point lies, on each axis.
    pub slack: [f64; 2],
    pub deviation: [f64; 2],
}

/// Departures over a span in which both the profile and the share are linear. Their product is a mix of the
/// densities of the least, the middle and the greatest of three uniform numbers.
#[derive(Clone, Copy)]
pub struct Timing {
    span: [Time; 2],
    mix: [f64; 3],
}

impl Timing {
    pub fn new(span: [Time; 2], rate: [f64; 2], share: [f64; 2]) -> Self {
        Self {
            span,
            mix: [rate[0] * share[0], (rate[0] * share[1] + rate[1] * share[0]) / 2.0, rate[1] * share[1]],
        }
    }

    /// In proportion to the trips that should depart.
    pub fn weight(&self) -> f64 {
        self.mix.iter().sum::<f64>() * (self.span[1] - self.span[0]) as f64
    }

    pub fn draw(&self, rolls: [u64; 2]) -> Time {
        let [one, two, three] = [rolls[0] as u32, (rolls[0] >> 32) as u32, rolls[1] as u32];
        let in_order =
            [one.min(two).min(three), one.min(two).max(one.max(two).min(three)), one.max(two).max(three)];
        let choice = fraction(rolls[1], 3) * self.mix.iter().sum::<f64>();
        let progress =
            in_order[usize::from(choice > self.mix[0]) + usize::from(choice > self.mix[0] + self.mix[1])];
        self.span[0] + ((u128::from(self.span[1] - self.span[0]) * u128::from(progress)) >> 32) as Time
    }
}

#[derive(Clone, Copy)]
pub struct Origins {
    /// On each axis; or `None` for anywhere in the city.
    bells: Option<[Bell; 2]>,
    /// Trips are dealt exactly to aligned runs of this many intersections, and by chance inside a run.
    grain: u32,
    /// The part of the curve that lies on the city, with twice `WHOLE_BITS`, unless all does.
    on_city: Option<u64>,
}

impl Origins {
    pub fn anywhere() -> Self {
        Self { bells: None, grain: LOT, on_city: None }
    }

    pub fn around(centre: [f64; 2], deviation: [f64; 2], lattice: &Lattice) -> Self {
        let bell = |axis: usize, length| Bell::new(centre[axis], deviation[axis], length);
        let is_flat = lattice.band_rows() > 1 && deviation.iter().all(|&blocks| blocks >= FLAT_ACROSS_A_LOT);
        Self {
            bells: Some([bell(0, lattice.columns), bell(1, lattice.full_rows)]),
            grain: if is_flat { LOT } else { 1 },
            on_city: None,
        }
    }

    /// The same with a last band that stops short. `None` if there is none, or if the centre lies far beyond its end.
    pub fn with_last_band(centre: [f64; 2], deviation: [f64; 2], lattice: &Lattice) -> Option<Self> {
        let mut origins = Self::around(centre, deviation, lattice);
        origins.bells.as_mut()?[1] =
            Bell::new(centre[1], deviation[1], lattice.full_rows + lattice.band_rows());
        let on_city = origins.before(lattice, lattice.count);
        (lattice.contains([0, lattice.full_rows]) && on_city >= 1 << (2 * WHOLE_BITS - 3))
            .then_some(Self { on_city: Some(on_city), ..origins })
    }

    /// The part of the trips that start at intersections with lower numbers, with twice `WHOLE_BITS`.
    fn before(&self, lattice: &Lattice, lp: LpId) -> u64 {
        let Some([across, up]) = &self.bells else {
            return ((u128::from(lp) << (2 * WHOLE_BITS)) / u128::from(lattice.count)) as u64;
        };
        let [x, y] = lattice.point(lp);
        let band = y - y % lattice.band_rows();
        let (south, west) = (up.below(band), across.below(x));
        let in_column = if y == band { 0 } else { (up.below(y) - south) * (across.below(x + 1) - west) };
        (south << WHOLE_BITS) + (up.below(band + lattice.band_rows()) - south) * west + in_column
    }

    /// A quick test that spares most tiles the integrals of most waves.
    fn may_touch(&self, lattice: &Lattice, lps: &Range<LpId>) -> bool {
        let Some([across, up]) = &self.bells else { return true };
        let (first, last, rows) = (lattice.point(lps.start), lattice.point(lps.end - 1), lattice.band_rows());
        let (first_band, last_band) = (first[1] - first[1] % rows, last[1] - last[1] % rows);
        up.touches(first_band, last_band + rows)
            && (first_band < last_band || across.touches(first[0], last[0] + 1))
    }
}

impl Wave {
    /// Calls `deal` with runs of intersections that cover `lps`, and the trips that start in each. Trips are
    /// numbered in the order of their origins, so the cumulative distribution says where any run's begin.
    pub fn deal(
        &self,
        lattice: &Lattice,
        lps: &Range<LpId>,
        phase: u64,
        deal: &mut impl FnMut(Range<LpId>, Range<u32>),
    ) {
        let grain = self.origins.grain;
        let lps = lps.start - lps.start % grain..lps.end.next_multiple_of(grain).min(lattice.count);
        if !self.origins.may_touch(lattice, &lps) {
            return;
        }
        let first_trip_at = |lp: LpId| {
            let before = u128::from(self.origins.before(lattice, lp));
            let of_city = |on_city: u64| (before << (2 * WHOLE_BITS)) / u128::from(on_city);
            let scaled = self.origins.on_city.map_or(before, of_city) * self.trips.len() as u128;
            self.trips.start
                + ((scaled + u128::from(phase % (1 << (2 * WHOLE_BITS)))) >> (2 * WHOLE_BITS)) as u32
        };
        let trips = first_trip_at(lps.start)..first_trip_at(lps.end);
        halve(lps, trips, grain, &first_trip_at, deal);
    }
}

fn halve(
    lps: Range<LpId>,
    trips: Range<u32>,
    grain: u32,
    first_trip_at: &impl Fn(LpId) -> u32,
    deal: &mut impl FnMut(Range<LpId>, Range<u32>),
) {
    let grains = (lps.end - lps.start).div_ceil(grain);
    if grains == 1 || trips.is_empty() {
        return deal(lps, trips);
    }
    let middle = lps.start + grains / 2 * grain;
    let split = first_trip_at(middle);
    halve(lps.start..middle, trips.start..split, grain, first_trip_at, deal);
    halve(middle..lps.end, split..trips.end, grain, first_trip_at, deal);
}
