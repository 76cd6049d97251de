//! Where intersections lie on a flat map, and the order that makes tiles neighbourhoods.

use std::collections::VecDeque;

use crate::roads::{Point, Roads, metres_per_degree};

/// The length of a link in a schematic layout, so that it has about the size of a real one.
const SCHEMATIC_LINK_M: f64 = 200.0;
const SMOOTHING_ROUNDS: usize = 4;

pub struct Layout {
    /// For each node, from the south-west corner, in units that are equal on both axes.
    pub locations: Vec<Point>,
    /// The nodes along a Hilbert curve.
    pub order: Vec<usize>,
}

impl Layout {
    pub fn of(roads: &Roads) -> Self {
        let graph = Graph::of(roads);
        let known = flattened(roads);
        let mostly_known = 2 * known.iter().flatten().count() > known.len();
        let mut locations = if mostly_known { graph.fill_gaps(known) } else { graph.schematic() };

        let corner = [0, 1].map(|axis| locations.iter().map(|at| at[axis]).fold(f64::MAX, f64::min));
        locations.iter_mut().for_each(|at| *at = [at[0] - corner[0], at[1] - corner[1]]);
        let side = locations.iter().flatten().copied().fold(f64::MIN_POSITIVE, f64::max);
        let mut order: Vec<usize> = (0..locations.len()).collect();
        order.sort_by_cached_key(|&node| {
            let [x, y] = locations[node].map(|along| (along / side * f64::from(u32::MAX)) as u32);
            fast_hilbert::xy2h(x, y, 32)
        });
        Self { locations, order }
    }
}

/// The user's coordinates, with degrees turned into metres.
fn flattened(roads: &Roads) -> Vec<Option<Point>> {
    let positions = || roads.nodes.iter().map(|node| node.position);
    let latitude = positions().flatten().next().filter(|_| roads.in_degrees()).map(|[_, y]| y);
    let [east, north] = latitude.map_or([1.0, 1.0], metres_per_degree);
    positions().map(|position| position.map(|[x, y]| [x * east, y * north])).collect()
}

/// Each node's neighbours, whichever way the links run.
struct Graph(Vec<Vec<usize>>);

impl Graph {
    fn of(roads: &Roads) -> Self {
        let mut neighbours = vec![Vec::new(); roads.nodes.len()];
        for link in &roads.links {
            neighbours[link.from].push(link.to);
            neighbours[link.to].push(link.from);
        }
        neighbours.iter_mut().for_each(|list| list.sort_unstable());
        Self(neighbours)
    }

    /// Puts each node that has no place amid its neighbours that do, working outwards.
    fn fill_gaps(&self, mut places: Vec<Option<Point>>) -> Vec<Point> {
        let mut reached: VecDeque<usize> = (0..places.len()).filter(|&node| places[node].is_some()).collect();
        while let Some(node) = reached.pop_front() {
            for &next in &self.0[node] {
                if places[next].is_none() {
                    places[next] = Some(mean(self.0[next].iter().filter_map(|&other| places[other])));
                    reached.push_back(next);
                }
            }
        }
        let middle = mean(places.iter().flatten().copied());
        places.into_iter().map(|place| place.unwrap_or(middle)).collect()
    }

    /// A map from the links alone. Each axis is the difference between the hops to two far-apart nodes,
    /// and smoothing then parts the nodes that this puts in one spot.
    fn schematic(&self) -> Vec<Point> {
        let farthest = |score: &dyn Fn(usize) -> i64| (0..self.0.len()).max_by_key(|&node| score(node));
        let hops_from_farthest = |score: &dyn Fn(usize) -> i64| self.hops(farthest(score).unwrap_or(0));
        let first = self.hops(0);
        let west = hops_from_farthest(&|node| first[node]);
        let east = hops_from_farthest(&|node| west[node]);
        // Of the nodes halfway between those two, the one farthest from another of them is on the rim.
        let halfway = hops_from_farthest(&|node| west[node].min(east[node]));
        let south = hops_from_farthest(&|node| halfway[node] - (west[node] - east[node]).abs());
        let north = hops_from_farthest(&|node| south[node] - (west[node] - east[node]).abs());

        let place = |node: usize| [west[node] - east[node], south[node] - north[node]];
        let scaled = |node| place(node).map(|hops| hops as f64 * SCHEMATIC_LINK_M / 2.0);
        let mut places: Vec<Point> = (0..self.0.len()).map(scaled).collect();
        for _ in 0..SMOOTHING_ROUNDS {
            let smoothed = |(own, neighbours): (&Point, &Vec<usize>)| {
                let around = mean(neighbours.iter().map(|&other| places[other]).chain([*own]));
                mean([*own, around].into_iter())
            };
            places = places.iter().zip(&self.0).map(smoothed).collect();
        }
        places
    }

    /// The links between a node and each other. Parts that it cannot reach count from their first node.
    fn hops(&self, start: usize) -> Vec<i64> {
        let mut hops = vec![None; self.0.len()];
        for root in std::iter::once(start).chain(0..self.0.len()) {
            let mut reached = VecDeque::from([(root, 0)]);
            while let Some((node, count)) = reached.pop_front() {
                if hops[node].is_none() {
                    hops[node] = Some(count);
                    reached.extend(self.0[node].iter().map(|&next| (next, count + 1)));
                }
            }
        }
        hops.into_iter().flatten().collect()
    }
}

fn mean(points: impl Iterator<Item = Point>) -> Point {
    let (count, [x, y]) = points.fold((0.0, [0.0, 0.0]), |(n, [x, y]), at| (n + 1.0, [x + at[0], y + at[1]]));
    [x / count, y / count]
}
