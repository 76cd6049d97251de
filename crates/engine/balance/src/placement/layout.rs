//! Who holds which tile and who neighbours whom, kept current as a planner tries moves.

use std::sync::Arc;

use tidewarp_model::{TileGeometry, WorkerId};

use crate::placement::grid::TileGrid;
use crate::placement::topology::Topology;

/// A frame to a worker on the same machine, as a part of the cost of one to another machine.
const LOCAL_FRAME: f64 = 0.25;

#[derive(Clone)]
pub struct Layout {
    pub grid: Arc<TileGrid>,
    pub topology: Arc<Topology>,
    pub owners: Vec<WorkerId>,
    /// Each worker's neighbours, with the number of tile sides that the two share.
    borders: Vec<Vec<(usize, u32)>>,
}

impl Layout {
    /// A layout in which the first worker holds everything.
    pub fn new(map: &TileGeometry, workers_per_machine: &[u32]) -> Self {
        Self::on(Arc::new(TileGrid::new(map)), workers_per_machine)
    }

    pub fn on(grid: Arc<TileGrid>, workers_per_machine: &[u32]) -> Self {
        let topology = Arc::new(Topology::new(workers_per_machine));
        Self { owners: vec![0; grid.tiles()], borders: vec![Vec::new(); topology.workers()], grid, topology }
    }

    pub fn owner(&self, tile: usize) -> usize {
        self.owners[tile] as usize
    }

    pub fn neighbours(&self, worker: usize) -> impl Iterator<Item = usize> + '_ {
        self.borders[worker].iter().map(|&(neighbour, _)| neighbour)
    }

    /// What it costs each of two workers to be neighbours, where 1 is the cost between machines.
    pub fn frame_weight(&self, one: usize, other: usize) -> f64 {
        if self.topology.share_a_machine(one, other) { LOCAL_FRAME } else { 1.0 }
    }

    /// The summed weight of a worker's neighbours.
    pub fn frames(&self, worker: usize) -> f64 {
        self.neighbours(worker).map(|neighbour| self.frame_weight(worker, neighbour)).sum()
    }

    pub fn give(&mut self, tile: usize, to: usize) {
        let from = self.owner(tile);
        for other in self.grid.beside(tile) {
            let other = self.owner(other);
            count_side(&mut self.borders, [from, other], -1);
            count_side(&mut self.borders, [to, other], 1);
        }
        self.owners[tile] = to as WorkerId;
    }

    /// Makes these the owners, in time that goes mostly with the number that differ.
    pub fn adopt(&mut self, owners: &[WorkerId]) {
        for (tile, &owner) in owners.iter().enumerate() {
            if self.owners[tile] != owner {
                self.give(tile, owner as usize);
            }
        }
    }

    /// Each worker's tiles.
    pub fn holdings(&self) -> Vec<Vec<usize>> {
        let room = 2 * self.owners.len() / self.topology.workers();
        let mut holdings: Vec<_> = (0..self.topology.workers()).map(|_| Vec::with_capacity(room)).collect();
        for (tile, &owner) in self.owners.iter().enumerate() {
            holdings[owner as usize].push(tile);
        }
        holdings
    }

    /// Adds up an amount for each tile, by owner.
    pub fn totals<T: Copy + Default + std::ops::AddAssign>(&self, amounts: &[T]) -> Vec<T> {
        let mut totals = vec![T::default(); self.topology.workers()];
        for (&owner, &amount) in self.owners.iter().zip(amounts) {
            totals[owner as usize] += amount;
        }
        totals
    }
}

fn count_side(borders: &mut [Vec<(usize, u32)>], [one, other]: [usize; 2], change: i32) {
    if one == other {
        return;
    }
    for (worker, neighbour) in [(one, other), (other, one)] {
        let border = &mut borders[worker];
        match border.iter().position(|&(known, _)| known == neighbour) {
            None => border.push((neighbour, 1)),
            Some(index) => {
                border[index].1 = border[index].1.wrapping_add_signed(change);
                if border[index].1 == 0 {
                    border.swap_remove(index);
                }
            }
        }
    }
}
