//! The trips that share a [`Tree`](tidewarp_router::Tree): those of one class that leave for one destination in one window of time.
//! That destination proposes their routes, in place of their origins.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Array, LpId, Time};
use tidewarp_router::{Tariff, Window};
use tidewarp_traffic::rules::ClassId;

use super::{Driven, Memory, Offer, Replanning, TRIPS_IN_AN_EVENT, Tile};
use crate::loaded::grouped;
use crate::plans::Plan;
use crate::region::Region;
use crate::roads::BaseNetwork;
use crate::route::{Code, Route};
use crate::router::{BIN_MS, Graph, Journey, Walks};

/// A tree costs about as much as so many searches, or as one for each so many links.
const LEAST_TRIPS: usize = 32;
const LINKS_FOR_A_TRIP: usize = 1000;
/// With fewer, a search costs no more than following a tree. A tree takes 170 bytes for each.
const INTERSECTIONS: RangeInclusive<u32> = 500..=250_000;
const WINDOW_MS: Time = Window::DEPARTURE_BINS * BIN_MS;

/// A class, and the number of a window.
type Kind = [u32; 2];

pub struct Groves {
    /// By destination, where its groves begin, and then where the last one's end.
    starts: Array<u32>,
    groves: Array<Grove>,
    trips: Array<Trip>,
    /// The codes that are too long to carry.
    words: Array<u64>,
    tariffs: BTreeMap<Kind, Tariff>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Grove {
    kind: Kind,
    /// Where its trips begin and end.
    trips: [u32; 2],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Trip {
    depart: Time,
    /// As it was driven.
    route: Route,
    trip: u32,
    origin: LpId,
    was_refused: u64,
}

impl Groves {
    /// The numbers of a destination's.
    pub fn at(&self, destination: LpId) -> Range<u32> {
        self.starts[destination as usize]..self.starts[destination as usize + 1]
    }
}

impl<N: BaseNetwork> Replanning<N> {
    /// A tree cannot follow lights, whose cycles are shorter than its bins.
    pub(super) fn read_groves(&self) -> Option<Groves> {
        let router = &self.router().0.router;
        let graph = &router.graph;
        if !self.has_trees || graph.has_lights() || !INTERSECTIONS.contains(&graph.intersections()) {
            return None;
        }
        let (starts, groves, trips, words) =
            graph.shelf.get("groves", &[&self.plans, &self.loading], || self.sort_into_groves());
        let mut tariffs = BTreeMap::new();
        for &Grove { kind: kind @ [class, number], .. } in &*groves {
            let first = self.first_mark() + Time::from(number) * WINDOW_MS;
            let window = Window { class: class as ClassId, first, bin_ms: BIN_MS as u32 };
            let make = || Tariff::arrays(graph, window, |arc, ms| router.warily_after(arc, first, ms));
            let sources = || Region::sources(graph.region.as_deref(), &self.loading);
            tariffs.entry(kind).or_insert_with(|| {
                Tariff::of(window, graph.shelf.get(&format!("{window:?}"), &sources(), make))
            });
        }
        Some(Groves { starts, groves, trips, words, tariffs })
    }

    fn first_mark(&self) -> Time {
        self.roads.span.start / BIN_MS * BIN_MS
    }

    /// `None` for a trip that comes back to its origin, and so is bound for a link of its own.
    fn kind_of(&self, origin: LpId, plan: &Plan) -> Option<Kind> {
        let class =
            if self.router().0.router.graph.has_rules() { self.roads.base.class_of(plan.trip) } else { 0 };
        let window = plan.time.saturating_sub(self.first_mark()) / WINDOW_MS;
        (plan.route.destination != origin).then_some([class.into(), window as u32])
    }

    pub(super) fn is_in_a_grove(&self, trip: &Driven) -> bool {
        let Some(Some(groves)) = self.groves.get() else { return false };
        let kind = self.kind_of(trip.start.origin, trip.plan);
        groves.at(trip.plan.route.destination).any(|it| Some(groves.groves[it as usize].kind) == kind)
    }

    fn sort_into_groves(&self) -> (Array<u32>, Array<Grove>, Array<Trip>, Array<u64>) {
        let graph = &self.router().0.router.graph;
        let (count, all) = (graph.intersections(), self.read_tile(&(0..graph.intersections()).into()));
        let (mut words, mut listed) = (all.plans.long_routes.words.to_vec(), Vec::new());
        for (origin, plan) in
            (0..count).flat_map(|origin| all.plans.from(origin).iter().map(move |it| (origin, it)))
        {
            let route = if all.turns.has(plan.trip) {
                turned(graph, &all, origin, plan, &mut words)
            } else {
                plan.route
            };
            let was_refused = all.refused.binary_search(&plan.trip).is_ok().into();
            listed.push((
                route.destination,
                Trip { depart: plan.time, route, trip: plan.trip, origin, was_refused },
            ));
        }
        let ((ends, mut sorted), least) =
            (grouped(count as usize, &listed), LEAST_TRIPS.max(graph.arcs() / LINKS_FOR_A_TRIP));
        let (mut starts, mut groves, mut trips) = (vec![0], Vec::new(), Vec::new());
        let kind = |it: &Trip| self.kind_of(it.origin, &it.plan());
        for ends in ends.windows(2) {
            let own = &mut sorted[ends[0] as usize..ends[1] as usize];
            own.sort_by_cached_key(kind);
            for alike in own.chunk_by(|one, next| kind(one) == kind(next)).filter(|it| it.len() >= least) {
                let Some(kind) = kind(&alike[0]) else { continue };
                groves.push(Grove {
                    kind,
                    trips: [trips.len(), trips.len() + alike.len()].map(|it| it as u32),
                });
                trips.extend_from_slice(alike);
            }
            starts.push(groves.len() as u32);
        }
        (starts.into(), groves.into(), trips.into(), words.into())
    }

    pub(super) fn propose_in_grove(
        &self,
        number: u32,
        Memory { search, tree, .. }: &mut Memory,
    ) -> Vec<Offer> {
        let (groves, (loaded, landmarks, _)) =
            (self.groves.get().and_then(Option::as_ref).expect("it has groves"), self.router());
        let (Grove { kind, trips: [first, end] }, graph) =
            (groves.groves[number as usize], &loaded.router.graph);
        let (tariff, mut offers) = (&groves.tariffs[&kind], Vec::new());
        tree.grow(graph, tariff, groves.trips[first as usize].route.destination);
        for some in groves.trips[first as usize..end as usize].chunks(TRIPS_IN_AN_EVENT) {
            let walks = Walks::new(graph, some.iter().map(|it| (it.origin, it.route, &*groves.words)));
            for (number, it) in some.iter().enumerate() {
                let plan = it.plan();
                let trip = self.driven(it.origin, &plan, walks.route(number).into(), it.was_refused != 0);
                let case = self.case_of(&trip);
                let other = match case.own_ms {
                    // It must not miss a way that only just meets a ban's hours.
                    None => {
                        let journey = Journey { start: trip.start, goal: plan.route.destination, last: None };
                        graph
                            .cheapest_by(search, landmarks, journey, case.to_beat_ms, &case)
                            .map(|_| journey.route(search))
                    }
                    Some(_) if self.has_reason_to_search(&case) => {
                        tree.route(graph, tariff, trip.start, case.to_beat_ms, &case)
                    }
                    Some(_) => None,
                };
                offers.extend(self.offer(&trip, other));
            }
        }
        offers
    }
}

impl Trip {
    fn plan(&self) -> Plan {
        Plan { time: self.depart, trip: self.trip, route: self.route }
    }
}

/// The route of a trip that turned off at forks. Its code goes after the other words.
fn turned(graph: &Graph, all: &Tile, origin: LpId, plan: &Plan, words: &mut Vec<u64>) -> Route {
    let mut route = Cow::Owned(graph.follow(origin, plan, &all.plans).collect());
    all.turns.apply(graph, plan.trip, &mut route);
    words.push(0);
    let code = Code::Stored(64 * words.len() as u64);
    words.extend(graph.encode(origin, route.iter().copied()).words());
    Route::new(plan.route.destination, code)
}
