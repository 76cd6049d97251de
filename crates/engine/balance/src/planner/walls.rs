//! Sharing load between machines by sliding the walls between their cells in the torus.

use super::draft::Draft;
use super::draft::Holder::Machine;
use crate::placement::graph::TileGraph;
use crate::placement::torus::Torus;

/// The tiles, in order round the ring.
#[derive(Clone)]
pub struct Ring(Vec<usize>);

impl Ring {
    pub fn new(graph: &TileGraph, torus: &Torus) -> Self {
        let mut tiles: Vec<usize> = (0..graph.tiles()).collect();
        tiles.sort_by_cached_key(|&tile| torus.phase(graph.points[tile]).to_bits());
        Self(tiles)
    }

    /// Cuts the ring into arcs that would all take the same time.
    pub fn slide_walls(&self, draft: &mut Draft) {
        let (ideal, machines) = (draft.ideal_time(), draft.topology.machines.len());
        let share =
            |machine| (draft.demand_on(Machine(machine)) + draft.room(Machine(machine), ideal)).max(0.0);
        let walls: Vec<f64> = (0..machines).map(share).scan(0.0, running_total).collect();
        let reached: Vec<f64> =
            self.0.iter().map(|&tile| draft.demand[tile]).scan(0.0, running_total).collect();
        let (length, total) = (walls[machines - 1], reached[reached.len() - 1]);
        let machine_at = |place: usize, turn: f64| {
            let middle = (reached[place] - draft.demand[self.0[place]] / 2.0) / total;
            walls.partition_point(|&wall| wall < (middle + turn).rem_euclid(1.0) * length).min(machines - 1)
        };
        // The ring is turned to where most tiles can stay, which a sample of them shows well enough.
        let sample = || (0..self.0.len()).step_by(1 + self.0.len() / (16 * machines));
        let staying = |&turn: &f64| {
            sample().filter(|&place| machine_at(place, turn) == draft.machine(self.0[place])).count()
        };
        let turn = (-24..=24)
            .map(|eighths| f64::from(eighths) / (8 * machines) as f64)
            .max_by_key(staying)
            .unwrap_or(0.0);

        let mut targets: Vec<_> =
            (0..self.0.len()).map(|place| (self.0[place], machine_at(place, turn))).collect();
        targets.sort_unstable();
        for (tile, machine) in targets {
            if draft.machine(tile) != machine {
                draft.hand_to(tile, Machine(machine));
            }
        }
    }
}

fn running_total(total: &mut f64, amount: f64) -> Option<f64> {
    *total += amount;
    Some(*total)
}
