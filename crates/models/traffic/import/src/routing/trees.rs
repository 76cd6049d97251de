//! Fastest paths from an origin to everywhere at once, by Dijkstra's method, for tables of zones.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rayon::prelude::*;

use crate::demand::Journey;
use crate::roads::Roads;

/// The roads under one set of link times.
pub struct Trees<'a> {
    roads: &'a Roads,
    /// By upstream node.
    hops: Vec<Hop>,
    /// Where each node's hops begin, and then where the last one's end.
    first_hops: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Hop {
    from: u32,
    to: u32,
    link: u32,
    seconds: f32,
    ends_at_centroid: bool,
}

/// The fastest paths from one origin.
pub struct Tree<'a> {
    hops: &'a [Hop],
    origin: usize,
    /// By node. Infinite where no path leads.
    pub seconds: Vec<f32>,
    last_hops: Vec<u32>,
}

impl<'a> Trees<'a> {
    pub fn new(roads: &'a Roads, seconds: impl Iterator<Item = f64>) -> Self {
        let hop = |(number, seconds): (usize, f64)| {
            let link = &roads.links[number];
            let (from, to, seconds) = (link.from as u32, link.to as u32, seconds.clamp(1e-3, 1e12) as f32);
            Hop { from, to, link: number as u32, seconds, ends_at_centroid: roads.nodes[link.to].centroid }
        };
        let mut hops: Vec<Hop> = seconds.enumerate().map(hop).collect();
        hops.sort_by_key(|hop| hop.from);
        let first_hop = |node| hops.partition_point(|hop| (hop.from as usize) < node);
        Self { roads, first_hops: (0..=roads.nodes.len()).map(first_hop).collect(), hops }
    }

    pub fn grow(&self, origin: usize) -> Tree<'_> {
        let nodes = self.roads.nodes.len();
        let (mut seconds, mut last_hops) = (vec![f32::INFINITY; nodes], vec![0; nodes]);
        // The bits of positive numbers sort as the numbers do, so one word holds a time and its node.
        let entry = |seconds: f32, node: u32| Reverse(u64::from(seconds.to_bits()) << 32 | u64::from(node));
        let mut frontier = BinaryHeap::from([entry(0.0, origin as u32)]);
        seconds[origin] = 0.0;
        while let Some(Reverse(word)) = frontier.pop() {
            let (so_far, node) = (f32::from_bits((word >> 32) as u32), word as u32 as usize);
            if so_far > seconds[node] {
                continue;
            }
            for number in self.first_hops[node]..self.first_hops[node + 1] {
                let hop = self.hops[number];
                let (to, arrival) = (hop.to as usize, so_far + hop.seconds);
                if arrival < seconds[to] {
                    (seconds[to], last_hops[to]) = (arrival, number as u32);
                    if !hop.ends_at_centroid {
                        frontier.push(entry(arrival, hop.to));
                    }
                }
            }
        }
        Tree { hops: &self.hops, origin, seconds, last_hops }
    }

    /// The routes of journeys that are sorted by origin, found on all cores.
    pub fn routes(&self, journeys: &[Journey]) -> Vec<Option<Vec<usize>>> {
        let by_origin: Vec<&[Journey]> = journeys.chunk_by(|a, b| a.origin == b.origin).collect();
        let routes = by_origin.into_par_iter().flat_map_iter(|journeys| {
            let (tree, mut backwards) = (self.grow(journeys[0].origin), Vec::new());
            journeys.iter().map(move |journey| {
                let (node, last) = journey.target.last_node_and_link(self.roads);
                backwards.clear();
                backwards.extend(last.into_iter().chain(tree.links_back_from(node)?));
                Some(backwards.iter().rev().copied().collect())
            })
        });
        routes.collect()
    }
}

impl Tree<'_> {
    fn links_back_from(&self, mut node: usize) -> Option<impl Iterator<Item = usize>> {
        self.seconds[node].is_finite().then_some(std::iter::from_fn(move || {
            let hop = (node != self.origin).then(|| self.hops[self.last_hops[node] as usize])?;
            node = hop.from as usize;
            Some(hop.link as usize)
        }))
    }
}
