//! More trips like the imported ones, which leave in the same rhythm. `journal/recovering-a-demand.md` has the trials.
//!
//! A clone leaves in its trip's own period. So every pair of nodes keeps its profile, and none can get another's.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, ScenarioError, Setting, Time};
use tidewarp_traffic::{Departure, Edition, Settings};

use crate::compiled::{Compiled, Route};
use crate::demand::Period;
use crate::rushes::{Passing, Passings, Rushes};
use crate::spells::{FIVE_MINUTES_MS, Spells};

/// Editions before [`Edition::Corrections`] spread a trip's clones over so long.
const SPREAD_MS: Time = 1_800_000;

/// `network.clones`: how many trips each imported one becomes. Clone `n` of a trip has its number, plus `n` times the count of all.
pub(crate) struct Clones {
    each: f64,
    seed: u64,
    edition: Edition,
    /// When the imported trips leave.
    period: OnceLock<[Time; 2]>,
    spells: OnceLock<(Spells, Rushes)>,
}

impl Clones {
    pub fn read(root: &Setting, file: &Compiled, settings: &Settings) -> Result<Self, ScenarioError> {
        // Only `assign` opens that file.
        root.get("network").get("all_trips").optional().map(|it| it.text()).transpose()?;
        let most = f64::from(crate::FIRST_ADDED_TRIP / file.trips().max(1));
        Ok(Self {
            each: root.get("network").get("clones").or(1.0).number(1.0..=most)?,
            seed: settings.seed,
            edition: settings.edition,
            period: OnceLock::new(),
            spells: OnceLock::new(),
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
        let mut clones = if self.edition >= Edition::Corrections {
            self.in_their_periods(file, origin)
        } else {
            self.spread(file, origin)
        };
        clones.sort_unstable_by_key(|departure| (departure.time, departure.trip));
        clones.shrink_to_fit();
        clones
    }

    fn spells(&self, file: &Compiled) -> &(Spells, Rushes) {
        self.spells.get_or_init(|| {
            let (mut trips, mut passings) = (Vec::new(), Passings::default());
            for origin in 0..file.intersections() {
                file.each_departure(origin, self.seed, |own, Departure { time, route, .. }| {
                    if is_fixed(own) {
                        trips.push(([origin, route[1]], time));
                        self.passings(file, origin, route, time).for_each(|it| passings.add(it));
                    }
                });
            }
            (Spells::of(&trips), passings.draw(self.seed))
        })
    }

    /// Earlier editions do not look at links.
    fn passings(
        &self,
        file: &Compiled,
        mut at: LpId,
        mut route: Route,
        mut time: Time,
    ) -> impl Iterator<Item = Passing> {
        let is_looked_at = self.edition >= Edition::Refinements;
        std::iter::from_fn(move || {
            let exit = file.next_exit(at, &mut route).filter(|_| is_looked_at)?;
            let id = file.follow(at, &[exit]).next()?;
            let link = file.link(id);
            (at, time) = (link.to, time + Time::from(link.free_flow_ms));
            Some((id, time))
        })
    }

    /// Within a period the origin's clones are evenly spaced, and so are those of each destination among them.
    /// Those of plans that leave at random do so too.
    fn in_their_periods(&self, file: &Compiled, origin: LpId) -> Vec<Departure<Route>> {
        let draw = |trip: u32| mix(mix(self.seed) ^ u64::from(trip));
        let mut departures = Vec::new();
        let mut periods = BTreeMap::<Period, BTreeMap<LpId, Vec<_>>>::new();
        file.each_departure(origin, self.seed, |own, Departure { time, trip, route }| {
            let spell = || {
                let ((spells, rushes), passings) =
                    (self.spells(file), self.passings(file, origin, route, time));
                Period::new(rushes.narrow(spells.around([origin, route[1]], time), time, passings))
            };
            let period = if is_fixed(own) { spell() } else { own };
            let clones = (0..self.count_of(trip)).map(|clone| (trip + clone * file.trips(), route));
            if is_fixed(own) && self.spells(file).0.leave_at_random {
                let anywhen = |trip| period.moment(0, 1, draw(trip));
                departures.extend(clones.map(|(trip, route)| Departure { time: anywhen(trip), trip, route }));
            } else {
                periods.entry(period).or_default().entry(route[1]).or_default().extend(clones);
            }
        });
        for (period, pairs) in periods {
            let mut clones = Vec::new();
            for mut pair in pairs.into_values() {
                // The pair's trips take turns, since their routes and classes may differ.
                pair.sort_unstable();
                let count = pair.len() as u32;
                clones.extend((0..).zip(pair).map(|(place, (trip, route))| {
                    (period.moment(place, count, mix(draw(trip))), trip, route)
                }));
            }
            clones.sort_unstable();
            let count = clones.len() as u32;
            departures.extend((0..).zip(clones).map(|(place, (_, trip, route))| Departure {
                time: period.moment(place, count, draw(trip)),
                trip,
                route,
            }));
        }
        departures
    }

    fn period(&self, file: &Compiled) -> [Time; 2] {
        *self.period.get_or_init(|| {
            let all = (0..file.intersections()).flat_map(|origin| file.departures(origin, self.seed));
            let [first, last] =
                all.fold([Time::MAX, 0], |[first, last], it| [first.min(it.time), last.max(it.time)]);
            [first / FIVE_MINUTES_MS * FIVE_MINUTES_MS, (last + 1).next_multiple_of(FIVE_MINUTES_MS) - 1]
        })
    }

    /// As the results of earlier editions have them.
    fn spread(&self, file: &Compiled, origin: LpId) -> Vec<Departure<Route>> {
        let [first, last] = self.period(file);
        let (spread_ms, mut clones) = (SPREAD_MS.min(last.saturating_sub(first)), Vec::new());
        for Departure { time, trip, route } in file.departures(origin, self.seed) {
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
        clones
    }
}

/// A plan's departure, or a very short period, stands for the spell that it lies in.
fn is_fixed(period: Period) -> bool {
    Time::from(period.length) < FIVE_MINUTES_MS
}
