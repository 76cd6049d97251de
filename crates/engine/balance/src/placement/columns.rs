//! Cutting the map into columns and the columns into cells: first for machines, then for their workers.

use std::ops::Range;

use tidewarp_model::WorkerId;

use crate::placement::grid::TileGrid;
use crate::placement::topology::Topology;

/// A map that is ready to be cut by any weights in linear time.
pub struct Columns {
    /// The tiles from left to right, and from bottom to top.
    sweeps: [Vec<u32>; 2],
    /// Ever finer divisions of the workers, to be cut along alternate axes.
    divisions: [Vec<Range<usize>>; 4],
}

impl Columns {
    pub fn new(grid: &TileGrid, topology: &Topology) -> Self {
        let sweeps = [0, 1].map(|axis| {
            let mut sweep: Vec<u32> = (0..grid.tiles() as u32).collect();
            sweep.sort_by_cached_key(|&tile| [axis, 1 - axis].map(|axis| grid.points[tile as usize][axis]));
            sweep
        });

        let aspect = f64::from(grid.size[0]) / f64::from(grid.size[1]);
        let machine_columns = into_columns(0..topology.machines.len(), aspect);
        let machine_aspect = aspect * topology.machines.len() as f64 / machine_columns.len().pow(2) as f64;
        let workers_of = |machines: Range<usize>| {
            topology.machines[machines.start].start..topology.machines[machines.end - 1].end
        };
        let divisions = [
            machine_columns.into_iter().map(workers_of).collect(),
            topology.machines.clone(),
            topology
                .machines
                .iter()
                .flat_map(|workers| into_columns(workers.clone(), machine_aspect))
                .collect(),
            (0..topology.workers()).map(|worker| worker..worker + 1).collect(),
        ];
        Self { sweeps, divisions }
    }

    /// Gives each worker a part whose weight is in proportion to its share.
    pub fn cut(&self, weights: &[f64], shares: &[f64]) -> Vec<WorkerId> {
        // A group of workers goes by the number of its first. At the outset there is one group.
        let mut owners: Vec<WorkerId> = vec![0; weights.len()];
        let everyone = 0..shares.len();
        let mut groups = std::slice::from_ref(&everyone);
        for (level, parts) in self.divisions.iter().enumerate() {
            let mut weight_of = vec![0.0; shares.len()];
            for (&group, weight) in owners.iter().zip(weights) {
                weight_of[group as usize] += weight;
            }
            let mut fillers = vec![Filler::default(); shares.len()];
            for group in groups {
                let first = parts.partition_point(|part| part.start < group.start);
                let weight_per_share = weight_of[group.start] / shares[group.clone()].iter().sum::<f64>();
                let room = weight_per_share * shares[parts[first].clone()].iter().sum::<f64>();
                fillers[group.start] = Filler { part: first, end: group.end, weight_per_share, room };
            }
            for &tile in &self.sweeps[level % 2] {
                let owner = &mut owners[tile as usize];
                *owner = fillers[*owner as usize].put(weights[tile as usize], parts, shares) as WorkerId;
            }
            groups = parts;
        }
        owners
    }
}

/// Fills the parts of one group in turn.
#[derive(Clone, Default)]
struct Filler {
    part: usize,
    end: usize,
    weight_per_share: f64,
    room: f64,
}

impl Filler {
    /// Gives the first worker of the part that takes this weight.
    fn put(&mut self, weight: f64, parts: &[Range<usize>], shares: &[f64]) -> usize {
        while self.room < weight / 2.0 && parts[self.part].end < self.end {
            self.part += 1;
            self.room += self.weight_per_share * shares[parts[self.part].clone()].iter().sum::<f64>();
        }
        self.room -= weight;
        parts[self.part].start
    }
}

/// Divides cells into columns so that, in an area of this width / height, each is about square.
fn into_columns(cells: Range<usize>, aspect: f64) -> Vec<Range<usize>> {
    let columns = ((cells.len() as f64 * aspect).sqrt().round() as usize).clamp(1, cells.len());
    let edge = |column: usize| cells.start + column * cells.len() / columns;
    (0..columns).map(|column| edge(column)..edge(column + 1)).collect()
}
