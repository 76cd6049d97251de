//! Ways, cut into links wherever they meet.

use std::collections::{HashMap, HashSet};

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;
use tidewarp_traffic::rules::{Ban, Classes, Hours, Variation};

use super::extract::{Extract, Way};
use super::signals;
use super::tags::{Direction, Figures, SATURATION_FLOW, lane_capacity_of};
use crate::compiled::LinkRecord;
use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::roads::{Curve, Link, Node, Point, Roads, distance_along, metres_per_degree};

/// One direction of a way, from one junction to the next.
pub struct Stretch<'a> {
    /// The way's id and the stretch's number along it, with an `r` if it runs against the way.
    id: String,
    pub way: &'a Way,
    /// 0 along the way's nodes, and 1 against them.
    pub side: usize,
    direction: &'a Direction,
    /// Those whom the way's tags or a barrier keep out.
    barred: Vec<(Hours, Classes)>,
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

    /// Metres east and north along the straight piece that ends at one of its nodes.
    pub fn heading_into(&self, node: usize) -> Point {
        let (before, end) = (self.shape[node - 1], self.shape[node]);
        let scale = metres_per_degree(end[1]);
        [0, 1].map(|axis| (end[axis] - before[axis]) * scale[axis])
    }
}

/// Returns the stretches that became links, each with its number.
pub fn add<'a>(
    extract: &'a Extract,
    place: &Place,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<Vec<(u32, Stretch<'a>)>> {
    let mut stretches = cut(extract);
    let everyone = roads.rules.classes_where(|_| true);
    add_barriers(&mut stretches, extract, notes);
    let blocked = stretches.extract_if(.., |it| it.barred.contains(&(Hours::ALWAYS, everyone))).count();
    if blocked > 0 {
        notes.remark(format!("links left out because a barrier blocks them: {blocked}"));
    }
    let all = stretches.len();
    keep_largest_network(&mut stretches);
    if stretches.len() < all {
        let stray = all - stretches.len();
        notes.unused(format!(
            "{stray} of {all} links, which are left out since no round trip joins them to the rest"
        ));
    }
    let signals = signals::plan(&stretches, extract, notes);
    let mut links = Vec::new();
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
        let (Stretch { way, length_m, .. }, Figures { lanes, kph }) = (&stretch, stretch.direction.usual);
        let link = Link {
            id: stretch.id.clone(),
            street: way.road.street.clone(),
            facility_type: way.road.highway.clone(),
            from: from?,
            to: to?,
            length_m: *length_m,
            free_flow_s: 3.6 * length_m / kph,
            capacity: lanes * signal.map_or(way.road.lane_capacity, |_| SATURATION_FLOW),
            lanes,
            curve: Curve::USUAL,
            shape: stretch.shape.clone(),
            signal,
        };
        let number = roads.links.len();
        roads.add_link(link, true, place, notes)?;
        links.extend((number < roads.links.len()).then_some((number as u32, stretch)));
    }
    for &(link, Stretch { ref barred, direction: Direction { usual, otherwise, .. }, .. }) in &links {
        roads.rules.bans.extend(barred.iter().map(|&(hours, classes)| Ban {
            links: vec![link],
            classes,
            hours,
        }));
        roads.rules.variations.extend(otherwise.iter().map(|&(hours, Figures { lanes, kph })| {
            let lanes = lanes / usual.lanes;
            Variation { link, hours, capacity: lanes, speed: kph / usual.kph, lanes }
        }));
    }
    Ok(links)
}

/// For links with their ids and classes: the capacity that [`add`] gives each with no signal, over that with one.
/// `None` if it cannot have made them, with any one `--capacity-scale`.
pub fn shares_when_giving_way<'a>(
    links: impl Iterator<Item = (&'a str, &'a str, LinkRecord)>,
) -> Option<Vec<f64>> {
    let mut first_scale = None;
    let share = |(id, highway, link): (&str, &str, LinkRecord)| {
        let ((way, number), giving_way) =
            (id.trim_end_matches('r').rsplit_once('-')?, lane_capacity_of(highway)?);
        let scale =
            f64::from(link.capacity / link.lanes) / link.signal().map_or(giving_way, |_| SATURATION_FLOW);
        let is_ours = way.parse::<i64>().is_ok() && number.parse::<u32>().is_ok();
        (is_ours && (scale / *first_scale.get_or_insert(scale) - 1.0).abs() < 1e-4)
            .then_some(giving_way / SATURATION_FLOW)
    };
    links.map(share).collect()
}

/// A barrier shuts the road as far as the next link on either side. On a junction it does not say which road.
fn add_barriers(stretches: &mut [Stretch], extract: &Extract, notes: &mut Notes) {
    let mut arms = HashMap::<i64, HashSet<i64>>::new();
    for pair in stretches.iter().flat_map(|stretch| stretch.nodes.windows(2)) {
        for [node, neighbour] in [[pair[0], pair[1]], [pair[1], pair[0]]] {
            if !extract.nodes[&node].barred.is_empty() {
                arms.entry(node).or_default().insert(neighbour);
            }
        }
    }
    for Stretch { nodes, barred, .. } in stretches {
        let barriers = nodes.iter().filter(|node| arms.get(node).is_some_and(|arms| arms.len() == 2));
        barred.extend(barriers.flat_map(|node| &extract.nodes[node].barred));
    }
    let unclear = arms.values().filter(|arms| arms.len() > 2).count();
    if unclear > 0 {
        notes.unused(format!("barriers that stand on a junction, and so on no one road: {unclear}"));
    }
}

fn cut(extract: &Extract) -> Vec<Stretch<'_>> {
    let mut uses = HashMap::<i64, u32>::new();
    let ways = extract.ways.iter().filter(|way| way.is_open());
    ways.clone().flat_map(|way| &way.nodes).for_each(|&node| *uses.entry(node).or_default() += 1);
    let mut stretches = Vec::new();
    for way in ways {
        let present = way.nodes.split(|node| !extract.nodes.contains_key(node));
        let pieces = present.flat_map(|nodes| {
            let is_end = |&at: &usize| at == 0 || at + 1 == nodes.len() || uses[&nodes[at]] > 1;
            let ends: Vec<usize> = (0..nodes.len()).filter(is_end).collect();
            Vec::from_iter(ends.windows(2).map(|ends| &nodes[ends[0]..=ends[1]]))
        });
        for (number, nodes) in (1..).zip(pieces) {
            let sides = [("", nodes.to_vec()), ("r", nodes.iter().rev().copied().collect())];
            for (side, (suffix, nodes)) in sides.into_iter().enumerate() {
                let Some(direction) = &way.road.directions[side] else { continue };
                let shape: Vec<Point> = nodes.iter().map(|node| extract.nodes[node].position).collect();
                let (id, length_m) = (format!("{}-{number}{suffix}", way.id), distance_along(&shape, true));
                stretches.push(Stretch {
                    id,
                    way,
                    side,
                    direction,
                    barred: direction.barred.clone(),
                    nodes,
                    shape,
                    length_m,
                });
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
