//! Routes for the trips that came without one.

use std::collections::BTreeMap;
use std::thread;

use fast_paths::{FastGraph, InputGraph, PathCalculator};
use tidewarp_model::hash::mix;

use crate::demand::{Demand, Journey, Reason, Target};
use crate::roads::{Curve, Link, Roads};

const JOURNEYS_WORTH_A_THREAD: usize = 2000;

/// Fastest paths under one set of link times, by contraction hierarchies.
pub struct Router<'a> {
    roads: &'a Roads,
    graph: FastGraph,
    /// The library knows only vertices, so this recalls the fastest link from each to each neighbour.
    fastest: Vec<Vec<Hop>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hop {
    vertex: usize,
    weight: usize,
    link: usize,
}

impl<'a> Router<'a> {
    pub fn free_flow(roads: &'a Roads) -> Self {
        Self::new(roads, roads.links.iter().map(|link| link.free_flow_s), None)
    }

    /// Finding a good order of contraction is most of the work, and an earlier router's still serves.
    fn new(roads: &'a Roads, seconds: impl Iterator<Item = f64>, order: Option<&[usize]>) -> Self {
        let mut fastest = vec![Vec::new(); roads.nodes.len()];
        let mut input = InputGraph::new();
        for (number, (link, seconds)) in roads.links.iter().zip(seconds).enumerate() {
            // The library drops edges of no weight, and sums of weights must not overflow.
            let weight = (seconds * 1000.0).clamp(1.0, 1e12) as usize;
            let vertex = arrival_vertex(roads, link.to);
            fastest[link.from].push(Hop { vertex, weight, link: number });
            input.add_edge(link.from, vertex, weight);
        }
        fastest.iter_mut().for_each(|hops| hops.sort_unstable());
        input.freeze();
        let ordered = order.and_then(|order| fast_paths::prepare_with_order(&input, order).ok());
        Self { roads, graph: ordered.unwrap_or_else(|| fast_paths::prepare(&input)), fastest }
    }

    /// The working memory for searches, of which each thread needs its own.
    pub fn calculator(&self) -> PathCalculator {
        fast_paths::create_calculator(&self.graph)
    }

    pub fn route(&self, calculator: &mut PathCalculator, journey: Journey) -> Option<Vec<usize>> {
        let (destination, last) = match journey.target {
            Target::Node(node) => (node, None),
            Target::Link(last) => (self.roads.links[last].from, Some(last)),
        };
        if journey.origin == destination {
            return Some(Vec::from_iter(last));
        }
        let arrival = arrival_vertex(self.roads, destination);
        // The library has never heard of the nodes after the last one with a link.
        if journey.origin.max(arrival) >= self.graph.get_num_nodes() {
            return None;
        }
        let path = calculator.calc_path(&self.graph, journey.origin, arrival)?;
        let link = |ends: &[usize]| {
            let hops = &self.fastest[ends[0]];
            hops[hops.partition_point(|hop| hop.vertex < ends[1])].link
        };
        Some(path.get_nodes().windows(2).map(link).chain(last).collect())
    }

    /// The routes of many journeys, in order, found on all cores.
    fn routes(&self, journeys: &[Journey]) -> Vec<Option<Vec<usize>>> {
        let threads = thread::available_parallelism().map_or(1, usize::from);
        let search = |share: &[Journey]| {
            let mut calculator = self.calculator();
            Vec::from_iter(share.iter().map(|&journey| self.route(&mut calculator, journey)))
        };
        thread::scope(|scope| {
            let shares = journeys.chunks(journeys.len().div_ceil(threads).max(JOURNEYS_WORTH_A_THREAD));
            let searches: Vec<_> = shares.map(|share| scope.spawn(|| search(share))).collect();
            searches.into_iter().flat_map(|search| search.join().expect("a search panicked")).collect()
        })
    }
}

/// Links enter a centroid at a vertex of their own that has no way out, so no path passes through it.
fn arrival_vertex(roads: &Roads, node: usize) -> usize {
    if roads.nodes[node].centroid { roads.nodes.len() + node } else { node }
}

/// Routes every trip that has no route, and moves those that cannot have one to the skipped list.
///
/// This is the method of successive averages on whole trips: round `k` finds fastest paths under the
/// volumes so far, and moves one trip in `k` onto them. Each simulated vehicle stands for `1 / sample`.
pub fn assign(roads: &Roads, demand: &mut Demand, rounds: u32, sample: f64) {
    let unrouted: Vec<usize> =
        (0..demand.trips.len()).filter(|&trip| demand.trips[trip].route.is_none()).collect();
    if unrouted.is_empty() {
        return;
    }
    let hourly_share = demand.peak_hour_share() / sample;
    let mut router = Router::free_flow(roads);
    let order = fast_paths::get_node_ordering(&router.graph);
    for round in 1..=u64::from(rounds) {
        if round > 1 {
            let seconds =
                |(link, volume): (&Link, u64)| congested_seconds(link, volume as f64 * hourly_share);
            router =
                Router::new(roads, roads.links.iter().zip(volumes(roads, demand)).map(seconds), Some(&order));
        }
        // Taking every k-th trip of the list moves nearly the right share of each pair's trips.
        let moving = unrouted.iter().skip((mix(round) % round) as usize).step_by(round as usize);
        reroute(&router, demand, moving.copied().collect());
    }
    skip_unrouted(roads, demand);
}

/// Puts trips on the router's routes, and frees the routes that nobody is left on.
fn reroute(router: &Router, demand: &mut Demand, mut trips: Vec<usize>) {
    trips.sort_by_key(|&trip| demand.trips[trip].journey);
    let alike: Vec<&[usize]> =
        trips.chunk_by(|&a, &b| demand.trips[a].journey == demand.trips[b].journey).collect();
    let journeys: Vec<Journey> = alike.iter().map(|trips| demand.trips[trips[0]].journey).collect();
    for (trips, links) in alike.into_iter().zip(router.routes(&journeys)) {
        let unchanged =
            demand.trips[trips[0]].route.filter(|&old| Some(&demand.routes[old]) == links.as_ref());
        let route = unchanged.or_else(|| Some(demand.add_route(links?)));
        trips.iter().for_each(|&trip| demand.trips[trip].route = route);
    }
    for (users, links) in users(demand).into_iter().zip(&mut demand.routes) {
        if users == 0 {
            *links = Vec::new();
        }
    }
}

/// The number of trips that use each route.
fn users(demand: &Demand) -> Vec<u64> {
    let mut users = vec![0; demand.routes.len()];
    demand.trips.iter().filter_map(|trip| trip.route).for_each(|route| users[route] += 1);
    users
}

/// The number of trips that use each link.
pub fn volumes(roads: &Roads, demand: &Demand) -> Vec<u64> {
    let mut volumes = vec![0; roads.links.len()];
    for (links, users) in demand.routes.iter().zip(users(demand)) {
        links.iter().for_each(|&link| volumes[link] += users);
    }
    volumes
}

fn congested_seconds(link: &Link, hourly_volume: f64) -> f64 {
    let Curve { b, power } = link.curve;
    // The floor makes overloaded connectors, which often take no time at all, repel traffic too.
    link.free_flow_s + link.free_flow_s.max(1.0) * b * libm::pow(hourly_volume / link.capacity, power)
}

fn skip_unrouted(roads: &Roads, demand: &mut Demand) {
    let mut counts = BTreeMap::<_, u64>::new();
    for trip in demand.trips.extract_if(.., |trip| trip.route.is_none()) {
        let destination = match trip.journey.target {
            Target::Node(node) => node,
            Target::Link(link) => roads.links[link].to,
        };
        *counts.entry((trip.leg, [trip.journey.origin, destination])).or_default() += 1;
    }
    for ((leg, ends), trips) in counts {
        let leg = leg.map(|leg| demand.legs[leg].clone());
        demand.skip(Reason::NoRoute, ends.map(|node| roads.nodes[node].id.as_str()), trips, leg);
    }
}
