//! Compact parts, by cutting the tiles in two again and again: first for machines, then for their workers.

use std::ops::Range;

use tidewarp_model::WorkerId;

use super::graph::{Knowledge, TileGraph};
use super::topology::Topology;

/// Gives each worker about as many LPs, and a tile at least if there are enough.
pub fn cut(graph: &TileGraph, topology: &Topology) -> Vec<WorkerId> {
    let mut tiles: Vec<usize> = (0..graph.tiles()).collect();
    let mut bisection = Bisection { graph, topology, owners: vec![0; tiles.len()] };
    bisection.divide(&mut tiles, 0..topology.workers());
    bisection.owners
}

struct Bisection<'a> {
    graph: &'a TileGraph,
    topology: &'a Topology,
    /// Until the end, the first worker of each tile's part.
    owners: Vec<WorkerId>,
}

impl Bisection<'_> {
    fn divide(&mut self, tiles: &mut [usize], workers: Range<usize>) {
        if workers.len() == 1 || tiles.is_empty() {
            return;
        }
        let [first, last] = [workers.start, workers.end - 1].map(|worker| self.topology.machine_of[worker]);
        let middle = match first == last {
            true => workers.start.midpoint(workers.end),
            false => self.topology.machines[(first + last).div_ceil(2)].start,
        };
        let (before, after) = (workers.start..middle, middle..workers.end);
        self.line_up(tiles);
        let lps = |tile: &usize| self.graph.sizes[*tile];
        let mut room = tiles.iter().map(lps).sum::<f64>() * before.len() as f64 / workers.len() as f64;
        let fits = |tile: &&usize| {
            room -= lps(tile);
            room >= -lps(tile) / 2.0
        };
        let mut count = tiles.iter().take_while(fits).count();
        if tiles.len() >= workers.len() {
            count = count.clamp(before.len(), tiles.len() - after.len());
        }
        let (near, far) = tiles.split_at_mut(count);
        far.iter().for_each(|&tile| self.owners[tile] = middle as WorkerId);
        self.divide(near, before);
        self.divide(far, after);
    }

    /// Orders a part's tiles from one end of it to the other, the long way.
    fn line_up(&self, tiles: &mut [usize]) {
        if self.graph.knowledge == Knowledge::Borders {
            // The first search ends at the rim, and the second sweeps across from there.
            for _ in 0..2 {
                let order = self.breadth_first(tiles);
                tiles.copy_from_slice(&order);
            }
            return;
        }
        let length = |axis: usize| {
            let coordinates = || tiles.iter().map(|&tile| self.graph.points[tile][axis]);
            coordinates().max().unwrap_or(0) - coordinates().min().unwrap_or(0)
        };
        let axis = usize::from(length(1) > length(0));
        tiles.sort_unstable_by_key(|&tile| {
            (self.graph.points[tile][axis], self.graph.points[tile][1 - axis], tile)
        });
    }

    /// The tiles of a part, outwards from its last.
    fn breadth_first(&self, tiles: &[usize]) -> Vec<usize> {
        let (part, mut is_found) = (self.owners[tiles[0]], vec![false; self.owners.len()]);
        let mut is_new =
            |&tile: &usize| self.owners[tile] == part && !std::mem::replace(&mut is_found[tile], true);
        let (mut order, mut searched) = (Vec::new(), 0);
        for root in tiles.iter().rev() {
            order.extend(is_new(root).then_some(*root));
            while let Some(&tile) = order.get(searched) {
                order.extend(self.graph.beside(tile).filter(&mut is_new));
                searched += 1;
            }
        }
        order
    }
}
