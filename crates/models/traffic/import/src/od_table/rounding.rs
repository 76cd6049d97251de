//! Whole trips for a table of several periods.
//!
//! Trips are seen as a flow: from the total to each period, to each origin in that period, to each pair of zones, to each
//! origin, and back to the total. Moving fractions round a cycle keeps every one of those sums the sum of its parts, so
//! each ends as one of the two whole numbers next to it.

use rustc_hash::FxHashMap;
use tidewarp_model::hash::mix;

use super::{Cell, PARTS};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Sum {
    OfPeriods,
    Period(u32),
    OriginInPeriod(u32, u32),
    Pair([u32; 2]),
    Origin(u32),
    OfOrigins,
}

#[derive(Default)]
struct Flows {
    nodes: FxHashMap<Sum, u32>,
    /// For each node, the edges that may still have a fraction.
    edges_at: Vec<Vec<u32>>,
    /// Each with its tail and head, and its parts of a trip.
    edges: Vec<([u32; 2], u64)>,
}

/// The cells are of one class, and no two are alike.
pub fn round_across_periods(cells: &mut [Cell]) {
    let (mut flows, mut of_sums, mut of_cells) = (Flows::default(), FxHashMap::default(), Vec::new());
    for cell in cells.iter_mut().filter(|cell| !cell.parts.is_multiple_of(PARTS)) {
        let (period, origin) = (cell.group.profile, cell.ends[0]);
        let sums = [
            Sum::Pair(cell.ends),
            Sum::Origin(origin),
            Sum::OfOrigins,
            Sum::OfPeriods,
            Sum::Period(period),
            Sum::OriginInPeriod(origin, period),
        ];
        let nodes = sums.map(|sum| flows.node(sum));
        for ends in nodes.windows(2).map(|ends| [ends[0], ends[1]]) {
            let edge = *of_sums.entry(ends).or_insert_with(|| flows.add(ends, 0));
            flows.edges[edge].1 += cell.parts;
        }
        of_cells.push((flows.add([nodes[5], nodes[0]], cell.parts), cell));
    }
    flows.make_whole();
    of_cells.into_iter().for_each(|(edge, cell)| cell.parts = flows.edges[edge].1);
}

impl Flows {
    fn node(&mut self, sum: Sum) -> u32 {
        *self.nodes.entry(sum).or_insert_with(|| {
            self.edges_at.push(Vec::new());
            self.edges_at.len() as u32 - 1
        })
    }

    fn add(&mut self, ends: [u32; 2], parts: u64) -> usize {
        ends.iter().for_each(|&node| self.edges_at[node as usize].push(self.edges.len() as u32));
        self.edges.push((ends, parts));
        self.edges.len() - 1
    }

    /// One with a fraction. As much leaves a node as enters it, so it never has just one.
    fn edge_from(&mut self, node: u32, besides: Option<usize>) -> Option<usize> {
        let edges = &mut self.edges_at[node as usize];
        for at in (0..edges.len()).rev() {
            let edge = edges[at] as usize;
            if self.edges[edge].1.is_multiple_of(PARTS) {
                edges.swap_remove(at);
            } else if Some(edge) != besides {
                return Some(edge);
            }
        }
        None
    }

    fn make_whole(&mut self) {
        let (mut path, mut places, mut cycles) =
            (Vec::<(u32, usize)>::new(), vec![None; self.edges_at.len()], 0);
        for mut node in 0..self.edges_at.len() as u32 {
            while let Some(edge) = self.edge_from(node, path.last().map(|&(_, edge)| edge)) {
                places[node as usize] = Some(path.len());
                path.push((node, edge));
                let [tail, head] = self.edges[edge].0;
                node = if node == tail { head } else { tail };
                if let Some(start) = places[node as usize] {
                    cycles += 1;
                    self.shift(&path[start..], mix(cycles));
                    path.drain(start..).for_each(|(node, _)| places[node as usize] = None);
                }
            }
        }
    }

    /// Moves trips round a cycle until an edge is whole. The odds of each direction leave every mean as it is.
    fn shift(&mut self, cycle: &[(u32, usize)], draw: u64) {
        let [ahead, back] = [true, false].map(|is_ahead| {
            let room = |&(node, edge): &(u32, usize)| {
                let ([tail, _], parts) = self.edges[edge];
                if (node == tail) == is_ahead { PARTS - parts % PARTS } else { parts % PARTS }
            };
            cycle.iter().map(room).fold(PARTS, u64::min)
        });
        let (is_ahead, amount) = if draw % (ahead + back) < back { (true, ahead) } else { (false, back) };
        for &(node, edge) in cycle {
            let ([tail, _], parts) = &mut self.edges[edge];
            *parts = if (node == *tail) == is_ahead { *parts + amount } else { *parts - amount };
        }
    }
}
