//! Fastest paths one at a time, for trips that seldom share an origin.

use fast_paths::{FastGraph, InputGraph, PathCalculator};
use rayon::prelude::*;

use crate::demand::Journey;
use crate::roads::{Link, Roads};

const JOURNEYS_WORTH_A_CALCULATOR: usize = 1000;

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
        Self::new(roads, roads.links.iter().map(Link::empty_s), None)
    }

    /// Finding a good order of contraction is most of the work, and an earlier router's still serves.
    pub fn new(roads: &'a Roads, seconds: impl Iterator<Item = f64>, order: Option<&[usize]>) -> Self {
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
        let (destination, last) = journey.target.last_node_and_link(self.roads);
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
    pub fn routes(&self, journeys: &[Journey]) -> Vec<Option<Vec<usize>>> {
        let journeys = journeys.par_iter().with_min_len(JOURNEYS_WORTH_A_CALCULATOR);
        journeys
            .map_init(|| self.calculator(), |calculator, &journey| self.route(calculator, journey))
            .collect()
    }

    pub fn order(&self) -> Vec<usize> {
        fast_paths::get_node_ordering(&self.graph)
    }
}

/// Links enter a centroid at a vertex of their own that has no way out, so no path passes through it.
fn arrival_vertex(roads: &Roads, node: usize) -> usize {
    if roads.nodes[node].centroid { roads.nodes.len() + node } else { node }
}
