//! Ways, cut into links wherever they meet.

use std::collections::HashMap;

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use super::extract::{Extract, Way};
use super::signals;
use super::tags::{Direction, SATURATION_FLOW};
use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::roads::{Curve, Link, Node, Point, Roads, distance_along};

/// One direction of a way, from one junction to the next.
pub struct Stretch<'a> {
    /// The way's id and the stretch's number along it, with an `r` if it runs against the way.
    id: String,
    way: &'a Way,
    direction: Direction,
    /// In the order of travel, as the shape is.
    pub nodes: Vec<i64>,
    pub shape: Vec<Point>,
    pub length_m: f64,
}

impl Stretch<'_> {
    pub fn ends(&self) -> [i64; 2] {
        [self.nodes[0], self.nodes[self.nodes.len() - 1]]
    }

    pub fn is_one_way(&self) -> bool {
        self.way.road.directions.contains(&None)
    }
}

pub fn add(extract: &Extract, place: &Place, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
    let mut stretches = cut(extract);
    let all = stretches.len();
    keep_largest_network(&mut stretches);
    if stretches.len() < all {
        let stray = all - stretches.len();
        notes.unused(format!(
            "{stray} of {all} links, which are left out since no round trip joins them to the rest"
        ));
    }
    let signals = signals::plan(&stretches, extract, notes);
    for (stretch, signal) in stretches.into_iter().zip(signals) {
        for id in stretch.ends() {
            if roads.node(&id.to_string()).is_none() {
                let position = Some(extract.nodes[&id].position);
                roads.add_node(
                    Node { id: id.to_string(), position, centroid: false, zone: None },
                    place,
                    notes,
                )?;
            }
        }
        let [from, to] = stretch.ends().map(|id| roads.link_end(&id.to_string(), place));
        let Stretch { id, way, direction: Direction { lanes, kph }, shape, length_m, .. } = stretch;
        let link = Link {
            id,
            street: way.road.street.clone(),
            from: from?,
            to: to?,
            length_m,
            free_flow_s: 3.6 * length_m / kph,
            capacity: lanes * signal.map_or(way.road.lane_capacity, |_| SATURATION_FLOW),
            lanes,
            curve: Curve::USUAL,
            shape,
            signal,
        };
        roads.add_link(link, true, place, notes)?;
    }
    Ok(())
}

fn cut(extract: &Extract) -> Vec<Stretch<'_>> {
    let mut uses = HashMap::<i64, u32>::new();
    extract.ways.iter().flat_map(|way| &way.nodes).for_each(|&node| *uses.entry(node).or_default() += 1);
    let mut stretches = Vec::new();
    for way in &extract.ways {
        let present = way.nodes.split(|node| !extract.nodes.contains_key(node));
        let pieces = present.flat_map(|nodes| {
            let is_end = |&at: &usize| at == 0 || at + 1 == nodes.len() || uses[&nodes[at]] > 1;
            let ends: Vec<usize> = (0..nodes.len()).filter(is_end).collect();
            Vec::from_iter(ends.windows(2).map(|ends| &nodes[ends[0]..=ends[1]]))
        });
        for (number, nodes) in (1..).zip(pieces) {
            let sides = [("", nodes.to_vec()), ("r", nodes.iter().rev().copied().collect())];
            for ((suffix, nodes), direction) in sides.into_iter().zip(way.road.directions) {
                let Some(direction) = direction else { continue };
                let shape: Vec<Point> = nodes.iter().map(|node| extract.nodes[node].position).collect();
                let (id, length_m) = (format!("{}-{number}{suffix}", way.id), distance_along(&shape, true));
                stretches.push(Stretch { id, way, direction, nodes, shape, length_m });
            }
        }
    }
    stretches
}

/// An extract's edge leaves one-way streets that lead nowhere, and trips could not get out of them.
fn keep_largest_network(stretches: &mut Vec<Stretch>) {
    let (mut graph, mut vertices) = (DiGraph::<i64, ()>::new(), HashMap::new());
    for stretch in stretches.iter() {
        let [from, to] = stretch.ends().map(|id| *vertices.entry(id).or_insert_with(|| graph.add_node(id)));
        graph.add_edge(from, to, ());
    }
    let mut largest = kosaraju_scc(&graph).into_iter().max_by_key(Vec::len).unwrap_or_default();
    largest.sort();
    stretches.retain(|stretch| stretch.ends().iter().all(|id| largest.binary_search(&vertices[id]).is_ok()));
}
