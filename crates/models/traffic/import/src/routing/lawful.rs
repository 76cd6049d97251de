//! Cheapest routes on roads that have rules, for each class and time of day.

use std::collections::BTreeSet;
use std::ops::Range;

use rayon::prelude::*;
use tidewarp_model::Time;
use tidewarp_model::hash::mix;
use tidewarp_router::{ArcId, Landmarks, NEVER, Search, Start};
use tidewarp_traffic::rules::{Ban, Classes, Hours, Variation};

use super::Errand;
use super::map::Map;
use crate::demand::{Demand, Journey, Period, Target, Trip};
use crate::roads::Roads;

/// A trip that a change of the rules may meet is given so short a period, since its route must suit all of it.
const SHORT_PERIOD_MS: u32 = 60_000;
/// A trip may meet a change that comes within so many times its least time, and this much more.
const SLOWEST_TRIP: u32 = 3;
const SPARE_MS: u32 = 20 * 60_000;
/// A tree costs about as much as this many searches with landmarks.
const JOURNEYS_WORTH_A_TREE: usize = 16;
/// A static curve knows no limit, and the clock has 32 bits.
const LONGEST_DELAY_S: f64 = 4.0 * 3600.0;

pub struct Lawful<'a> {
    roads: &'a Roads,
    /// It counts a closed link as banned.
    open: Map,
    /// For those who have no way round, and must wait for a link to open. `None` if no closure ends.
    patient: Option<Map>,
    landmarks: Landmarks,
    /// The moments at which a rule begins or ends.
    changes: BTreeSet<u32>,
}

impl<'a> Lawful<'a> {
    pub fn new(roads: &'a Roads) -> Self {
        let closures = || roads.rules.variations.iter().filter(|variation| variation.capacity == 0.0);
        let banning = |is_avoided: fn(&&Variation) -> bool| {
            let mut rules = roads.rules.clone();
            rules.bans.extend(closures().filter(is_avoided).map(|&Variation { link, hours, .. }| {
                // Whoever is still on the link as it shuts is held too.
                let from = hours.from.saturating_sub(roads.free_flow_ms(&[link as usize]) as u32);
                Ban { links: vec![link], classes: Classes::ALL, hours: Hours { from, ..hours } }
            }));
            Map::new(roads, rules)
        };
        let is_final = |closure: &&Variation| closure.hours.to == Hours::ALWAYS.to;
        let patient = closures().any(|closure| !is_final(&closure)).then(|| banning(is_final));
        let timed = roads.rules.hours().filter(|&hours| hours != Hours::ALWAYS);
        let (open, changes) = (banning(|_| true), timed.flat_map(|hours| [hours.from, hours.to]).collect());
        Self { roads, landmarks: Landmarks::new(&open.roadmap), open, patient, changes }
    }

    /// Cuts each trip's period down to a part in which one route suits it throughout.
    pub fn shorten_periods(&self, trips: &mut [Trip]) {
        let batches =
            trips.chunk_by_mut(|a, b| (a.journey, a.period, a.zones) == (b.journey, b.period, b.zones));
        for (batch, number) in
            batches.zip(0_u64..).filter(|(batch, _)| batch[0].period.length > SHORT_PERIOD_MS)
        {
            let (period @ Period { start, length }, slices) = (batch[0].period, batch.len() as u32);
            for (trip, slice) in batch.iter_mut().zip(0..) {
                let moment = period.moment(slice, slices, mix(number)) as u32;
                let (steady, minute) =
                    (self.steady_time(trip.journey, moment), moment - (moment - start) % SHORT_PERIOD_MS);
                let part = if steady.contains(&moment) { steady } else { minute..minute + SHORT_PERIOD_MS };
                trip.period = Period::new(part.start.max(start).into()..part.end.min(start + length).into());
            }
        }
    }

    /// The departures between the changes on each side of a moment that meet neither of them.
    fn steady_time(&self, Journey { origin, target, .. }: Journey, moment: u32) -> Range<u32> {
        let after = |change: &u32| change.saturating_add(Start::USUAL_CAUTION_MS);
        let before = |change: &u32| {
            let least_ms =
                self.landmarks.bounds_to(target.last_node_and_link(self.roads).0 as u32)(origin as u32);
            change.saturating_sub(least_ms.saturating_mul(SLOWEST_TRIP).saturating_add(SPARE_MS))
        };
        let next = self.changes.range(moment + 1..Hours::ALWAYS.to).next();
        self.changes.range(..=moment).next_back().map_or(0, after)..next.map_or(u32::MAX, before)
    }

    /// Takes from trips the routes that came with them, if those break a ban. Returns how many did.
    pub fn forget_banned_routes(&self, demand: &mut Demand) -> usize {
        let map = self.patient.as_ref().unwrap_or(&self.open);
        let mut trips = std::mem::take(&mut demand.trips);
        let is_banned = |trip: &&mut Trip| {
            let start = self.start(self.errand(trip, demand));
            let arcs = trip.route.iter().flat_map(|&route| &demand.routes[route]).map(|&link| map.arcs[link]);
            let clock = clock(map, start.depart, &[]);
            map.roadmap.cost_of(Start { caution_ms: 0, ..start }, arcs, clock).is_none()
        };
        let banned = trips.par_iter_mut().filter(is_banned).filter_map(|trip| trip.route.take()).count();
        demand.trips = trips;
        banned
    }

    pub fn errand(&self, trip: &Trip, demand: &Demand) -> Errand {
        let (Period { start, length }, steady) =
            (trip.period, self.steady_time(trip.journey, trip.period.start));
        // Those who meet no change can all be routed as if they left at one moment, and so share trees.
        let is_steady = steady.start <= start && start + length <= steady.end;
        let period = if is_steady { Period { start: steady.start, length: 0 } } else { trip.period };
        Errand {
            journey: trip.journey,
            period,
            departure_link: trip.leg.map(|leg| demand.departure_links[leg]),
        }
    }

    /// In order, found on all cores. `seconds` has each link's time in traffic.
    pub fn routes(&self, seconds: &[f64], errands: &[Errand]) -> Vec<Option<Vec<usize>>> {
        let delay_s = |link: usize| (seconds[link] - self.roads.links[link].empty_s()).min(LONGEST_DELAY_S);
        // Whoever may use a reserved lane does so, unless the general ones are quicker.
        let links = &self.roads.links;
        let is_general = |link: usize| links.get(link + 1).is_some_and(|next| next.is_beside(&links[link]));
        let delay_ms = |&link: &usize| (1000.0 * delay_s(link)) as u32 + u32::from(is_general(link));
        let delays_ms = Vec::from_iter(self.open.links.iter().map(delay_ms));
        let outset = |&place: &usize| {
            let Errand { journey, period, departure_link } = errands[place];
            (journey.origin, journey.class, period, departure_link)
        };
        let mut order = Vec::from_iter(0..errands.len());
        order.par_sort_by_key(outset);
        let of_group = |searches: &mut [Search; 2], group: &[usize]| {
            let [tree, search] = searches;
            let (start, is_many) = (self.start(errands[group[0]]), group.len() >= JOURNEYS_WORTH_A_TREE);
            if is_many {
                self.open.roadmap.cheapest_to_all(tree, start, clock(&self.open, start.depart, &delays_ms));
            }
            Vec::from_iter(group.iter().map(|&place| {
                let target = errands[place].journey.target;
                let mut on = |map| self.route(map, search, (start, target), &delays_ms);
                let open = match target {
                    Target::Node(node) if is_many => {
                        tree.reach(node as u32).map(|_| self.open.links_of(tree.route(node as u32)).collect())
                    }
                    _ => on(&self.open),
                };
                (place, open.or_else(|| on(self.patient.as_ref()?)))
            }))
        };
        let groups = order.par_chunk_by(|a, b| outset(a) == outset(b));
        let mut routes: Vec<_> = groups.map_init(Default::default, of_group).flatten_iter().collect();
        routes.par_sort_unstable_by_key(|&(place, _)| place);
        routes.into_iter().map(|(_, route)| route).collect()
    }

    fn route(
        &self,
        map: &Map,
        search: &mut Search,
        (start, target): (Start, Target),
        delays_ms: &[u32],
    ) -> Option<Vec<usize>> {
        let (goal, last) = target.last_node_and_link(self.roads);
        let journey =
            tidewarp_router::Journey { start, goal: goal as u32, last: last.map(|link| map.arcs[link]) };
        map.roadmap.cheapest(search, &self.landmarks, journey, NEVER, clock(map, start.depart, delays_ms))?;
        Some(map.links_of(journey.route(search)).collect())
    }

    fn start(&self, Errand { journey, period: Period { start, length }, departure_link }: Errand) -> Start {
        let start = Start::new(journey.origin as u32, journey.class, (start + length / 2).into());
        Start {
            came_by: departure_link.map(|link| self.open.arcs[link]),
            is_parked: true,
            caution_ms: start.caution_ms + length.min(SHORT_PERIOD_MS) / 2,
            ..start
        }
    }
}

/// `delays_ms` is by arc, or empty for empty roads.
fn clock(map: &Map, depart: Time, delays_ms: &[u32]) -> impl Fn(ArcId, u32) -> u32 {
    move |arc, elapsed_ms| {
        let alone_ms = map.roadmap.alone_ms(arc, depart + Time::from(elapsed_ms));
        elapsed_ms.saturating_add(alone_ms).saturating_add(delays_ms.get(arc as usize).copied().unwrap_or(0))
    }
}
