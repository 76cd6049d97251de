//! Who drives where and when.
//!
//! A tile must know the trips that start in it without drawing everybody else's. So the demand is cut into
//! [`Wave`]s whose origins have a distribution that can be integrated. For a hot spot of destinations that
//! works because a trip's length is a mix of bell curves, and the sum of two bell curves is another.

mod bell;
mod keys;
mod wave;

use std::ops::Range;

use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, LpSet, Prefetcher, ScenarioError, Setting, Time};

use super::lattice::{Lattice, Point, on_both_axes};
use super::{KeyedRng, fraction};
use crate::{Edition, Settings};
use keys::{Curve, HotSpot, Role};
use wave::{LOT, Origins, Pull, Timing, Wave};

/// The kinds of trip, from errands to long commutes: their part of all trips, and their relative length.
const KINDS: [(f64, f64); 4] = [(0.30, 0.35), (0.40, 0.75), (0.22, 1.5), (0.08, 3.2)];
/// A moving hot spot stands still for each wave, and then jumps by at most this part of its radius.
const JUMP: f64 = 1.0 / 3.0;
const MOST_JUMPS_IN_A_SPAN: f64 = 64.0;

/// For each kind of trip and each axis, the standard deviation of the distance, in blocks.
type Reaches = [[f64; 2]; KINDS.len()];

pub struct Demand {
    lattice: Lattice,
    reaches: Reaches,
    waves: Vec<Wave>,
    /// Each wave's last trip and one, packed close for searching.
    wave_ends: Vec<u32>,
    pub hot_spot_trips: Vec<Range<u32>>,
    trip_rng: KeyedRng,
    wave_rng: KeyedRng,
}

impl Demand {
    pub fn read(demand: &Setting, settings: &Settings, lattice: Lattice) -> Result<Self, ScenarioError> {
        let trips = demand.get("trips").integer(0..=u32::MAX)?;
        let reaches = reaches(demand.get("mean_links").or(50).number(1.0..=20_000.0)?, lattice.size());
        let profile = keys::read_profile(&demand.get("profile"), settings)?;
        let spots = keys::read_hot_spots(&demand.get("hotspot"), settings)?;

        let planner = Planner { settings, lattice, reaches, profile };
        let mut groups: Vec<_> = spots.iter().map(|spot| planner.hot_spot_waves(spot)).collect();
        groups.push(planner.background_waves(&spots));
        let total = groups.iter().flatten().fold(0.0, |sum, (weight, _)| sum + weight);
        if trips > 0 && total <= 0.0 {
            return Err(demand.get("profile").error("expected some weight above 0 between start and end"));
        }

        // Rounding the running sum, and not each part, makes the parts add up exactly.
        let (mut waves, mut hot_spot_trips, mut sum, mut next) = (Vec::new(), Vec::new(), 0.0, 0);
        for group in groups {
            let first = next;
            for (weight, wave) in group {
                sum += weight;
                let trips = next..(sum / total * f64::from(trips) + 0.5) as u32;
                next = trips.end;
                waves.extend((!trips.is_empty()).then_some(Wave { trips, ..wave }));
            }
            hot_spot_trips.push(first..next);
        }
        hot_spot_trips.truncate(spots.len());
        let wave_ends = waves.iter().map(|wave| wave.trips.end).collect();
        let (trip_rng, wave_rng) =
            (KeyedRng::new(settings.seed, "trips"), KeyedRng::new(settings.seed, "waves"));
        Ok(Self { lattice, reaches, waves, wave_ends, hot_spot_trips, trip_rng, wave_rng })
    }

    /// A trip's first two rolls decide its time, its origin within a lot and its kind.
    fn rolls(&self, trip: u32) -> [u64; 2] {
        let first = self.trip_rng.roll(trip.into());
        [first, mix(first)]
    }

    pub fn timetable(&self, lps: &LpSet) -> Timetable {
        let mut departures = Vec::new();
        for run in runs_covering(lps) {
            for wave in &self.waves {
                let phase = self.wave_rng.roll(wave.trips.start.into());
                wave.deal(&self.lattice, &run, phase, &mut |lot, trips| {
                    for trip in trips {
                        let rolls = self.rolls(trip);
                        let origin = lot.start + (fraction(rolls[1], 2) * lot.len() as f64) as u32;
                        if let Some(index) = lps.find(origin) {
                            departures.push((index as u32, wave.timing.draw(rolls), trip));
                        }
                    }
                });
            }
        }
        Timetable::new(lps, &departures)
    }

    pub fn time_and_destination(&self, trip: u32, origin: LpId) -> (Time, Point) {
        let wave = &self.waves[self.wave_ends.partition_point(|&end| end <= trip)];
        let (rolls, start) = (self.rolls(trip), self.lattice.point(origin));
        let mut chance = fraction(KeyedRng(rolls[1]).roll(2), 0);
        let kind = KINDS.iter().position(|(part, _)| {
            chance -= part;
            chance < 0.0
        });
        let place = on_both_axes(|axis| {
            let from = f64::from(start[axis]) + 0.5;
            let (mean, deviation) = match wave.pull {
                Some(Pull { centre, slack, deviation }) => {
                    (centre[axis] + slack[axis] * (from - centre[axis]), deviation[axis])
                }
                None => (from, self.reaches[kind.unwrap_or(0)][axis]),
            };
            mean + deviation * bell::draw(KeyedRng(rolls[1]).roll(axis as u64))
        });
        (wave.timing.draw(rolls), self.destination_near(place, origin))
    }

    /// The intersection at a place that may be off the map. A trip never ends where it starts.
    fn destination_near(&self, [x, y]: [f64; 2], origin: LpId) -> Point {
        let lattice = &self.lattice;
        let onto = |position, length: u32| (bell::reflect(position, length.into()) as u32).min(length - 1);
        let x = onto(x, lattice.columns);
        let top = lattice.full_rows + lattice.band_rows();
        let rows = (lattice.full_rows..top).find(|&row| !lattice.contains([x, row])).unwrap_or(top);
        let point = [x, onto(y, rows)];
        if lattice.number(point) != origin {
            return point;
        }
        lattice.point(if origin ^ 1 < lattice.count { origin ^ 1 } else { origin - 1 })
    }
}

/// Scales the kinds of trip so that their mean is `mean_links`, allowing for reflection at the edges.
fn reaches(mean_links: f64, size: [f64; 2]) -> Reaches {
    // Reflection takes about reach^2 / 2 length off the mean, so a longer reach than this gains nothing.
    let scaled =
        |scale: f64| KINDS.map(|(_, relative)| size.map(|length| (scale * relative).min(0.8 * length)));
    let mean = |reaches: Reaches| -> f64 {
        let along = |reach: f64, length: f64| reach * (bell::MEAN_DEVIATION - reach / (2.0 * length));
        let kinds = KINDS.iter().zip(reaches);
        kinds.map(|((part, _), [x, y])| part * (along(x, size[0]) + along(y, size[1]))).sum()
    };
    let (mut low, mut high) = (0.0, 100.0 * mean_links);
    for _ in 0..40 {
        let middle = (low + high) / 2.0;
        *(if mean(scaled(middle)) < mean_links { &mut low } else { &mut high }) = middle;
    }
    scaled(low)
}

/// Cuts the demand into waves, each with its weight but as yet without trips.
struct Planner<'a> {
    settings: &'a Settings,
    lattice: Lattice,
    reaches: Reaches,
    profile: Curve<1>,
}

impl Planner<'_> {
    /// The run, cut at these times and at the profile's.
    fn spans(&self, times: impl Iterator<Item = Time>) -> Vec<[Time; 2]> {
        let Settings { start, end, .. } = *self.settings;
        keys::spans(times.chain(self.profile.times()).map(|time| time.clamp(start, end)))
    }

    fn timing(&self, span: [Time; 2], shares: [f64; 2]) -> Timing {
        Timing::new(span, self.profile.over(span).map_or([0.0; 2], |ends| ends.map(|[rate]| rate)), shares)
    }

    fn background_waves(&self, spots: &[HotSpot]) -> Vec<(f64, Wave)> {
        let wave = |span| {
            let rest =
                |end: usize| (1.0 - spots.iter().map(|spot| spot.shares(span)[end]).sum::<f64>()).max(0.0);
            let timing = self.timing(span, [rest(0), rest(1)]);
            (timing.weight(), Wave { trips: 0..0, timing, origins: Origins::anywhere(), pull: None })
        };
        self.spans(spots.iter().flat_map(|spot| spot.path.times())).into_iter().map(wave).collect()
    }

    fn hot_spot_waves(&self, spot: &HotSpot) -> Vec<(f64, Wave)> {
        let size = self.lattice.size();
        let radius = (spot.radius * size[0]).max(0.01);
        let mut waves = Vec::new();
        for span in self.spans(spot.path.times()) {
            let Some(ends) = spot.path.over(span) else { continue };
            let moved: f64 =
                (0..2).map(|axis| (ends[1][axis] - ends[0][axis]).abs() * size[axis]).fold(0.0, f64::max);
            let stops = (moved / (JUMP * radius)).min(MOST_JUMPS_IN_A_SPAN) as u64 + 1;
            for stay in keys::spans((0..=stops).map(|stop| span[0] + (span[1] - span[0]) * stop / stops)) {
                let Some([from, to]) = spot.path.over(stay) else { continue };
                let centre = [0, 1].map(|axis| (from[axis] + to[axis]) / 2.0 * size[axis]);
                self.add_stay(&mut waves, spot.role, centre, radius, self.timing(stay, spot.shares(stay)));
            }
        }
        waves
    }

    fn add_stay(
        &self,
        waves: &mut Vec<(f64, Wave)>,
        role: Role,
        centre: [f64; 2],
        radius: f64,
        timing: Timing,
    ) {
        let is_by_last_band = centre[1] + radius > f64::from(self.lattice.full_rows)
            && self.settings.edition >= Edition::Corrections;
        let mut add = |part: f64, deviation, pull| {
            let northern = is_by_last_band.then(|| Origins::with_last_band(centre, deviation, &self.lattice));
            let origins =
                northern.flatten().unwrap_or_else(|| Origins::around(centre, deviation, &self.lattice));
            waves.push((part * timing.weight(), Wave { trips: 0..0, timing, origins, pull }));
        };
        if role == Role::Origin {
            return add(1.0, [radius; 2], None);
        }
        for ((part, _), reach) in KINDS.into_iter().zip(self.reaches) {
            let spread = reach.map(|reach| (radius * radius + reach * reach).sqrt());
            let slack = spread.map(|spread| (radius * radius) / (spread * spread));
            let deviation = [0, 1].map(|axis| radius * reach[axis] / spread[axis]);
            add(part, spread, Some(Pull { centre, slack, deviation }));
        }
    }
}

/// A few ranges that hold all these LPs, and some others. No two touch the same lot.
fn runs_covering(lps: &LpSet) -> Vec<Range<LpId>> {
    let mut sorted: Vec<LpId> = lps.iter().collect();
    sorted.sort_unstable();
    sorted.chunk_by(|one, next| next - one < LOT).map(|run| run[0]..run[run.len() - 1] + 1).collect()
}

/// The trips that start in a tile, by origin and then by time. The rest of a trip follows from its number.
#[derive(Default)]
pub struct Timetable {
    lps: LpSet,
    /// Where each origin's trips begin, and then where the last one's end.
    starts: Vec<u32>,
    trips: Vec<u32>,
}

impl Timetable {
    /// Each departure is an index in `lps`, a time and a trip.
    fn new(lps: &LpSet, departures: &[(u32, Time, u32)]) -> Self {
        let mut starts = vec![0_u32; lps.len() + 1];
        departures.iter().for_each(|&(origin, ..)| starts[origin as usize] += 1);
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut keys = vec![0_u128; departures.len()];
        for &(origin, time, trip) in departures {
            starts[origin as usize] -= 1;
            keys[starts[origin as usize] as usize] = u128::from(time) << 32 | u128::from(trip);
        }
        starts.windows(2).for_each(|run| keys[run[0] as usize..run[1] as usize].sort_unstable());
        Self { lps: lps.clone(), starts, trips: keys.iter().map(|&key| key as u32).collect() }
    }

    #[inline(always)]
    pub fn prefetch(&self, which: Option<(usize, u32)>, lines: &mut Prefetcher) {
        match which {
            Some((place, index)) => {
                lines.add(self.trips.as_ptr().wrapping_add(self.starts[place] as usize + index as usize))
            }
            None => lines.add_all(&self.starts),
        }
    }

    pub fn trip(&self, origin: LpId, index: u32) -> Option<u32> {
        let origin = self.lps.index(origin);
        self.trips[self.starts[origin] as usize..self.starts[origin + 1] as usize]
            .get(index as usize)
            .copied()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.starts) + size_of_val(&*self.trips)
    }
}
