//! Routes for the trips that came without one.

use std::collections::{BTreeMap, HashMap};

use fast_paths::{FastGraph, InputGraph, PathCalculator};
use tidewarp_model::hash::mix;

use crate::demand::{Demand, Journey, Reason, Target};
use crate::roads::{Link, Roads};

/// Fastest paths under one set of link times, by contraction hierarchies.
pub struct Router<'a> {
    roads: &'a Roads,
    graph: FastGraph,
    calculator: PathCalculator,
    /// The library knows only vertices, so this recalls the fastest link between each two.
    fastest: HashMap<[usize; 2], (usize, usize)>,
}

impl<'a> Router<'a> {
    pub fn free_flow(roads: &'a Roads) -> Self {
        Self::new(roads, roads.links.iter().map(|link| link.free_flow_s))
    }

    fn new(roads: &'a Roads, seconds: impl Iterator<Item = f64>) -> Self {
        let mut fastest = HashMap::new();
        let mut input = InputGraph::new();
        for (number, (link, seconds)) in roads.links.iter().zip(seconds).enumerate() {
            // The library drops edges of no weight, and sums of weights must not overflow.
            let weight = (seconds * 1000.0).clamp(1.0, 1e12) as usize;
            let ends = [link.from, arrival_vertex(roads, link.to)];
            let best = fastest.entry(ends).or_insert((weight, number));
            *best = (weight, number).min(*best);
            input.add_edge(ends[0], ends[1], weight);
        }
        input.freeze();
        let graph = fast_paths::prepare(&input);
        Self { roads, calculator: fast_paths::create_calculator(&graph), graph, fastest }
    }

    pub fn route(&mut self, Journey { origin, target }: Journey) -> Option<Vec<usize>> {
        match target {
            Target::Node(node) => self.between(origin, node),
            Target::Link(last) => {
                let mut links = self.between(origin, self.roads.links[last].from)?;
                links.push(last);
                Some(links)
            }
        }
    }

    fn between(&mut self, origin: usize, destination: usize) -> Option<Vec<usize>> {
        if origin == destination {
            return Some(Vec::new());
        }
        let arrival = arrival_vertex(self.roads, destination);
        // The library has never heard of the nodes after the last one with a link.
        if origin.max(arrival) >= self.graph.get_num_nodes() {
            return None;
        }
        let path = self.calculator.calc_path(&self.graph, origin, arrival)?;
        Some(path.get_nodes().windows(2).map(|ends| self.fastest[ends].1).collect())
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
    let mut known_routes = HashMap::new();
    for round in 1..=u64::from(rounds) {
        let volumes = if round == 1 { vec![0; roads.links.len()] } else { volumes(roads, demand) };
        let seconds = |(link, volume): (&Link, u64)| congested_seconds(link, volume as f64 * hourly_share);
        let mut router = Router::new(roads, roads.links.iter().zip(volumes).map(seconds));
        let mut found = HashMap::new();
        // Taking every k-th trip of the list moves nearly the right share of each pair's trips.
        let first = (mix(round) % round) as usize;
        for &trip in unrouted.iter().skip(first).step_by(round as usize) {
            let journey = demand.trips[trip].journey;
            demand.trips[trip].route = *found.entry(journey).or_insert_with(|| {
                let links = router.route(journey)?;
                Some(*known_routes.entry(links).or_insert_with_key(|links| demand.add_route(links.clone())))
            });
        }
    }
    skip_unrouted(roads, demand);
}

/// The number of trips that use each link.
pub fn volumes(roads: &Roads, demand: &Demand) -> Vec<u64> {
    let mut users = vec![0; demand.routes.len()];
    for route in demand.trips.iter().filter_map(|trip| trip.route) {
        users[route] += 1;
    }
    let mut volumes = vec![0; roads.links.len()];
    for (links, users) in demand.routes.iter().zip(users) {
        links.iter().for_each(|&link| volumes[link] += users);
    }
    volumes
}

/// The Bureau of Public Roads curve, with its usual constants.
fn congested_seconds(link: &Link, hourly_volume: f64) -> f64 {
    let load = hourly_volume / link.capacity;
    // The floor makes overloaded connectors, which often take no time at all, repel traffic too.
    link.free_flow_s + link.free_flow_s.max(1.0) * 0.15 * (load * load) * (load * load)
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
