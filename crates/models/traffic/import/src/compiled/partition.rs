//! Dividing intersections into tiles. Short links are contracted, so that none crosses a border, and METIS then
//! cuts what is left where there is least traffic.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, PoisonError};

use metis::Idx;
use petgraph::unionfind::UnionFind;
use tidewarp_model::{ModelSpec, TileId};

use super::LinkRecord;

const SHORT_DELAY_MS: u32 = 4000;
/// Contraction stops at this size, or a town of short links would be one tile, and run on one core.
const LARGEST_GROUP: usize = 128;
/// How far tiles may pass the usual size, in thousandths. Their borders matter more than their evenness.
const SIZE_SLACK: Idx = 500;
/// The weights of all borders add up to about this, well within what METIS can count.
const TOTAL_WEIGHT: f64 = 1e8;

/// METIS keeps its random numbers in a global, so two calls at once would not be repeatable.
static METIS: Mutex<()> = Mutex::new(());

/// The tile of each intersection. `trips` is how many use each link. Tiles are numbered by their first members.
pub fn partition(intersections: usize, links: &[LinkRecord], trips: &[u32]) -> Result<Vec<TileId>, String> {
    let usual_size = 1 << ModelSpec::usual_tile_bits(intersections as u32);
    let groups = contract(intersections, links);
    let mut sizes = vec![0; intersections];
    groups.iter().for_each(|&group| sizes[group as usize] += 1);

    // A large group is a tile by itself. The others are the vertices of the graph that is cut.
    let small: Vec<usize> =
        (0..intersections).filter(|&group| (1..=usual_size / 2).contains(&sizes[group])).collect();
    let vertex = |lp: u32| small.binary_search(&(groups[lp as usize] as usize)).ok();
    let mut edges = BTreeMap::new();
    for (link, &trips) in links.iter().zip(trips) {
        if let Some((from, to)) = vertex(link.from).zip(vertex(link.to)).filter(|(from, to)| from != to) {
            let harm = (1.0 + f64::from(trips)) / f64::from(link.least_delay_ms());
            [(from, to), (to, from)].into_iter().for_each(|edge| *edges.entry(edge).or_insert(0.0) += harm);
        }
    }
    let weights: Vec<Idx> = small.iter().map(|&group| sizes[group]).collect();
    let parts = cut(&weights, &edges, weights.iter().sum::<Idx>() / usual_size)?;
    let tile = |lp: u32| {
        vertex(lp).map_or(groups[lp as usize], |vertex| intersections as u32 + parts[vertex] as u32)
    };
    Ok(renumber((0..intersections as u32).map(tile)))
}

/// The group of each intersection. The shortest links are contracted first.
fn contract(intersections: usize, links: &[LinkRecord]) -> Vec<u32> {
    let mut short: Vec<_> = links.iter().filter(|link| link.least_delay_ms() < SHORT_DELAY_MS).collect();
    short.sort_by_key(|link| (link.least_delay_ms(), link.from, link.to));
    let (mut groups, mut sizes) = (UnionFind::<u32>::new(intersections), vec![1; intersections]);
    for link in short {
        let size = [link.from, link.to].iter().map(|&end| sizes[groups.find_mut(end) as usize]).sum();
        if size <= LARGEST_GROUP && groups.union(link.from, link.to) {
            sizes[groups.find_mut(link.from) as usize] = size;
        }
    }
    renumber(groups.into_labeling().into_iter())
}

/// The part of each vertex.
fn cut(weights: &[Idx], edges: &BTreeMap<(usize, usize), f64>, parts: Idx) -> Result<Vec<Idx>, String> {
    let mut part_of = vec![0; weights.len()];
    if parts < 2 {
        return Ok(part_of);
    }
    let mut starts = vec![0; weights.len() + 1];
    edges.keys().for_each(|&(from, _)| starts[from + 1] += 1);
    (1..starts.len()).for_each(|vertex| starts[vertex] += starts[vertex - 1]);
    let ends: Vec<Idx> = edges.keys().map(|&(_, to)| to as Idx).collect();
    let scale = TOTAL_WEIGHT / edges.values().sum::<f64>();
    let harms: Vec<Idx> = edges.values().map(|harm| 1 + (harm * scale) as Idx).collect();

    let failed = |error: &dyn std::fmt::Display| format!("METIS could not divide the network: {error}");
    let graph = metis::Graph::new(1, parts, &starts, &ends).map_err(|error| failed(&error))?;
    let graph = graph.set_vwgt(weights).set_adjwgt(&harms).set_option(metis::option::UFactor(SIZE_SLACK));
    let _alone = METIS.lock().unwrap_or_else(PoisonError::into_inner);
    graph.part_kway(&mut part_of).map_err(|error| failed(&error))?;
    Ok(part_of)
}

/// Numbers labels from 0, in the order in which they first appear.
fn renumber(labels: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut numbers = HashMap::new();
    let number = |label| {
        let next = numbers.len() as u32;
        *numbers.entry(label).or_insert(next)
    };
    labels.map(number).collect()
}
