//! More trips like the imported ones, which leave in the same rhythm. `journal/recovering-a-demand.md` has the trials.
//!
//! A trip's clones are spread around it, or a small sample's lumps would make queues. That flattens peaks, so all the
//! clones are then moved, in their order, until as many leave in each second as the imported trips' periods say.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::OnceLock;

use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, ScenarioError, Setting, Time};
use tidewarp_traffic::{Departure, Edition, Settings};

use crate::compiled::{Compiled, Route};
use crate::demand::Period;

/// The longest time over which a trip's clones are spread.
const SPREAD_MS: Time = 1_800_000;
/// Fewer gaps than this between the trips of a pair of nodes say nothing of its peaks.
const FEWEST_GAPS: usize = 4;
/// The demand is taken to begin and end on a multiple of this, and a plan's departure to stand for so long.
const EDGE_MS: Time = 300_000;
const SECOND_MS: Time = 1000;

/// `network.clones`: how many trips each imported one becomes. Clone `n` of a trip has its number, plus `n` times the count of all.
pub(crate) struct Clones {
    each: f64,
    seed: u64,
    keeps_peaks: bool,
    /// When the imported trips leave.
    period: OnceLock<[Time; 2]>,
    /// Those of sparse pairs and of busy ones, which have been spread very differently.
    profiles: [OnceLock<Profile>; 2],
}

impl Clones {
    pub fn read(root: &Setting, file: &Compiled, settings: &Settings) -> Result<Self, ScenarioError> {
        // Only `assign` opens that file.
        root.get("network").get("all_trips").optional().map(|it| it.text()).transpose()?;
        let most = f64::from(u32::MAX / file.trips().max(1));
        Ok(Self {
            each: root.get("network").get("clones").or(1.0).number(1.0..=most)?,
            seed: settings.seed,
            keeps_peaks: settings.edition >= Edition::Corrections,
            period: OnceLock::new(),
            profiles: Default::default(),
        })
    }

    #[inline(always)]
    pub fn exist(&self) -> bool {
        self.each != 1.0
    }

    /// What so many imported trips become.
    pub fn count(&self, trips: u32) -> u32 {
        (self.each * f64::from(trips)).round() as u32
    }

    fn count_of(&self, trip: u32) -> u32 {
        self.count(trip + 1) - self.count(trip)
    }

    #[inline(always)]
    pub fn original(&self, file: &Compiled, trip: u32) -> u32 {
        if self.exist() { trip % file.trips().max(1) } else { trip }
    }

    /// As [`Compiled::departures`].
    pub fn departures(&self, file: &Compiled, origin: LpId) -> Vec<Departure<Route>> {
        if !self.exist() {
            return file.departures(origin, self.seed);
        }
        let mut clones = Vec::new();
        for (is_busy, profile) in [false, true].into_iter().zip(&self.profiles) {
            let mut spread = self.spread(file, origin, is_busy);
            for clone in spread.iter_mut().filter(|_| self.keeps_peaks) {
                clone.time = profile.get_or_init(|| Profile::of(self, file, is_busy)).restore(clone.time);
            }
            clones.append(&mut spread);
        }
        clones.sort_unstable_by_key(|departure| (departure.time, departure.trip));
        clones.shrink_to_fit();
        clones
    }

    fn period(&self, file: &Compiled) -> [Time; 2] {
        *self.period.get_or_init(|| {
            let all = (0..file.intersections()).flat_map(|origin| file.departures(origin, self.seed));
            let [first, last] =
                all.fold([Time::MAX, 0], |[first, last], it| [first.min(it.time), last.max(it.time)]);
            [first / EDGE_MS * EDGE_MS, (last + 1).next_multiple_of(EDGE_MS) - 1]
        })
    }

    /// A pair of nodes with many trips keeps its own peaks, since each is spread only as far as its nearest neighbours.
    fn spread(&self, file: &Compiled, origin: LpId, is_busy: bool) -> Vec<Departure<Route>> {
        let ([first, last], mut originals) = (self.period(file), file.departures(origin, self.seed));
        let (longest_ms, mut clones) = (SPREAD_MS.min(last.saturating_sub(first)), Vec::new());
        let destination = |departure: &Departure<Route>| departure.route[1];
        originals.sort_by_key(destination);
        for pair in originals.chunk_by(|one, next| destination(one) == destination(next)) {
            let gaps = pair.len().isqrt().max(FEWEST_GAPS);
            let latest_start = pair.len().checked_sub(gaps + 1).filter(|_| self.keeps_peaks);
            if latest_start.is_some() != is_busy {
                continue;
            }
            for (place, &Departure { time, trip, route }) in pair.iter().enumerate() {
                let spread_ms = latest_start.map_or(longest_ms, |latest| {
                    let start = place.saturating_sub(gaps / 2).min(latest);
                    (pair[start + gaps].time - pair[start].time).clamp(SECOND_MS, longest_ms)
                });
                let count = self.count_of(trip);
                clones.extend((0..count).map(|clone| {
                    let trip = trip + clone * file.trips();
                    let offset_ms = (Time::from(clone) * spread_ms
                        + mix(mix(self.seed) ^ u64::from(trip)) % spread_ms)
                        / Time::from(count);
                    // Those that would fall outside the period are mirrored back into it.
                    let time = first + (time + offset_ms).abs_diff(first + spread_ms / 2);
                    Departure { time: last - time.abs_diff(last), trip, route }
                }));
            }
        }
        clones
    }
}

/// How many clones have left before each second.
struct Profile {
    once_spread: Vec<f64>,
    wanted: Vec<f64>,
}

impl Profile {
    fn of(clones: &Clones, file: &Compiled, is_busy: bool) -> Self {
        let (mut once_spread, mut wanted) = (RateChanges::default(), RateChanges::default());
        for origin in 0..file.intersections() {
            let spread = clones.spread(file, origin, is_busy);
            let originals =
                BTreeSet::from_iter(spread.iter().map(|it| it.trip).filter(|&it| it < file.trips()));
            spread.iter().for_each(|it| once_spread.add(it.time..it.time + 1, 1));
            file.each_departure(origin, clones.seed, |Period { start, length }, departure| {
                let (start, length) = match (Time::from(start), Time::from(length)) {
                    (fixed, 0) => (fixed - fixed % EDGE_MS, EDGE_MS),
                    period => period,
                };
                if originals.contains(&departure.trip) {
                    wanted.add(start..start + length, clones.count_of(departure.trip));
                }
            });
        }
        Self { once_spread: once_spread.totals(), wanted: wanted.totals() }
    }

    /// The moment by which as many clones should have left as have by this one, once they are spread.
    fn restore(&self, time: Time) -> Time {
        let (second, part) =
            ((time / SECOND_MS) as usize, ((time % SECOND_MS) as f64 + 0.5) / SECOND_MS as f64);
        let (spread, wanted) = (&self.once_spread, &self.wanted);
        let earlier = spread[second] + part * (spread[second + 1] - spread[second]);
        let second = wanted[1..wanted.len() - 1].partition_point(|&left| left <= earlier);
        let part = (earlier - wanted[second]) / (wanted[second + 1] - wanted[second]);
        second as Time * SECOND_MS + ((part * SECOND_MS as f64) as Time).min(SECOND_MS - 1)
    }
}

/// By second: how many more trips leave in it than in the one before.
#[derive(Default)]
struct RateChanges(Vec<f64>);

impl RateChanges {
    fn add(&mut self, span: Range<Time>, trips: u32) {
        let (start, end) = ((span.start / SECOND_MS) as usize, span.end.div_ceil(SECOND_MS) as usize);
        self.0.resize(self.0.len().max(end + 1), 0.0);
        let rate = f64::from(trips) / (end - start) as f64;
        self.0[start] += rate;
        self.0[end] -= rate;
    }

    fn totals(self) -> Vec<f64> {
        let (mut rate, mut total) = (0.0_f64, 0.0);
        let before = |change: f64| {
            total += rate.max(0.0);
            rate += change;
            total
        };
        self.0.into_iter().map(before).collect()
    }
}
