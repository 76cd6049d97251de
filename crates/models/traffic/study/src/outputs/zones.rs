//! The zones of the skims.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;
use tidewarp::LpId;
pub use tidewarp_import::ZoneLabel as Zone;

use super::last_loading::LastLoading;

/// A network without zones gets a grid of them, with at most this many on a side.
const GRID_SIDE: u32 = 10;
/// The grid is made coarser until one period's searches reach no more intersections than this.
const MOST_REACHED: u32 = 20_000_000;
/// Zones are thinned to the same end, but not below this.
const FEWEST_NODES: usize = 8;

/// Those of the demand, in its order; or else a grid. A zone of many nodes keeps only as many as can be searched from.
pub fn zones(loading: &LastLoading) -> Vec<Zone> {
    let imported = loading.roads.labels().map(|labels| labels.zoning.zones.clone());
    let mut zones = imported.filter(|zones| !zones.is_empty()).unwrap_or_else(|| grid(loading));
    let searches = (MOST_REACHED / loading.roads.intersections) as usize;
    if zones.iter().map(|zone| zone.intersections.len()).sum::<usize>() > searches {
        let most = (searches / zones.len()).max(FEWEST_NODES);
        for all in zones.iter_mut().map(|zone| &mut zone.intersections).filter(|all| all.len() > most) {
            // Intersections are numbered along a curve that fills the map, so these are spread over the zone.
            *all = (0..most).map(|share| all[(2 * share + 1) * all.len() / (2 * most)]).collect();
        }
    }
    zones
}

/// OMX names zones by whole numbers, in which `01` is `1`. Zones with other ids are numbered in their order.
pub fn omx_numbers(zones: &[Zone]) -> Vec<i32> {
    let numbers = zones.iter().map(|zone| zone.id.parse().ok()).collect::<Option<Vec<i32>>>();
    let numbers = numbers.filter(|numbers| BTreeSet::from_iter(numbers).len() == zones.len());
    numbers.unwrap_or_else(|| (1..=zones.len() as i32).collect())
}

/// A zone for each cell that has roads, at the intersection nearest its middle. They count from the south-west, by rows.
fn grid(loading: &LastLoading) -> Vec<Zone> {
    let (roads, candidates) = (&loading.roads, on_the_roads(loading));
    let side = (MOST_REACHED / roads.intersections).isqrt().clamp(2, GRID_SIDE);
    let locations = || candidates.iter().map(|&lp| (lp, roads.location(lp)));
    let low = [0, 1].map(|axis| locations().map(|(_, at)| at[axis]).fold(f64::MAX, f64::min));
    let size =
        [0, 1].map(|axis| locations().map(|(_, at)| at[axis] - low[axis]).fold(f64::MIN_POSITIVE, f64::max));
    let mut nearest = BTreeMap::<u32, (f64, LpId)>::new();
    for (lp, at) in locations() {
        let place = [0, 1].map(|axis| (at[axis] - low[axis]) / size[axis] * f64::from(side));
        let [column, row] = place.map(|along| (along as u32).min(side - 1));
        let offset = (place[0] - f64::from(column) - 0.5).abs() + (place[1] - f64::from(row) - 0.5).abs();
        let best = nearest.entry(row * side + column + 1).or_insert((offset, lp));
        if offset < best.0 {
            *best = (offset, lp);
        }
    }
    nearest
        .into_iter()
        .map(|(cell, (_, lp))| Zone { id: cell.to_string(), intersections: vec![lp] })
        .collect()
}

/// The intersections that round trips join to the main network, in order; or all that have a road, if most are not so
/// joined. An imported network also has the nodes of railways and footpaths.
fn on_the_roads(loading: &LastLoading) -> Vec<LpId> {
    if !loading.roads.is_imported() {
        return (0..loading.roads.intersections).collect();
    }
    let open =
        loading.links.iter().filter(|link| loading.router.graph.arc(loading.arc(link)).empty_ms != u32::MAX);
    let graph = DiGraph::<(), ()>::from_edges(open.map(|link| (link.from, link.to)));
    let has_road = |node: &_| graph.neighbors_undirected(*node).next().is_some();
    let all = Vec::from_iter(graph.node_indices().filter(has_road));
    let largest = kosaraju_scc(&graph).into_iter().max_by_key(Vec::len).unwrap_or_default();
    let mut chosen = if 2 * largest.len() > all.len() { largest } else { all };
    chosen.sort();
    chosen.into_iter().map(|node| node.index() as LpId).collect()
}
