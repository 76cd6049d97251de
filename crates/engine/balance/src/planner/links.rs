//! Which machines are neighbours. Each such pair swaps a packet at every step, so a link is dear to add.

use tidewarp_model::WorkerId;

use super::draft::Draft;
use crate::placement::graph::{Knowledge, TileGraph};
use crate::placement::topology::Topology;

const MOST_MACHINES_FOR_ALL_LINKS: usize = 8;

/// Each machine's neighbours, in order.
#[derive(Clone)]
pub struct Links(Vec<Vec<usize>>);

impl Links {
    /// Those that these owners need, or all if the machines are few or any tile may send to any other.
    pub fn allowed(graph: &TileGraph, topology: &Topology, owners: &[WorkerId]) -> Self {
        let machines = topology.machines.len();
        if machines > MOST_MACHINES_FOR_ALL_LINKS {
            return Self::between(graph, topology, owners);
        }
        Self::all(machines)
    }

    fn all(machines: usize) -> Self {
        Self((0..machines).map(|one| (0..machines).filter(|&other| other != one).collect()).collect())
    }

    pub fn between(graph: &TileGraph, topology: &Topology, owners: &[WorkerId]) -> Self {
        let machines = topology.machines.len();
        if graph.knowledge == Knowledge::Nothing {
            return Self::all(machines);
        }
        let mut links = Self(vec![Vec::new(); machines]);
        links.note(graph, topology, owners);
        links
    }

    /// Adds the links that these owners need. One that is no longer needed stays, and may be used again.
    pub fn note(&mut self, graph: &TileGraph, topology: &Topology, owners: &[WorkerId]) {
        let machine = |tile: usize| topology.machine_of[owners[tile] as usize];
        for tile in 0..graph.tiles() {
            let (one, others) = (machine(tile), graph.beside(tile).map(machine));
            for other in others.filter(|&other| other != one) {
                if let Err(place) = self.0[one].binary_search(&other) {
                    self.0[one].insert(place, other);
                }
            }
        }
    }

    pub fn of(&self, machine: usize) -> &[usize] {
        &self.0[machine]
    }

    /// Whether a machine may take a tile: it needs no new link for it, and already has a tile beside it. One that
    /// is linked to all others may take any.
    pub fn allow(&self, draft: &Draft, tile: usize, machine: usize) -> bool {
        let (links, needed) =
            (&self.0[machine], || draft.graph.beside(tile).map(|other| draft.machine(other)));
        links.len() + 1 == self.0.len()
            || (needed().any(|other| other == machine)
                && needed().all(|other| other == machine || links.binary_search(&other).is_ok()))
    }
}
