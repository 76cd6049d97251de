//! A grid of machines, repeated across the map.
//!
//! Walls run the whole length of the map and divide it into strips, which go to the grid's columns and rows in turn. However
//! the walls stand, a machine has four neighbours. So has a worker, since a cell's worker follows from its lap.

use tidewarp_model::WorkerId;

use crate::placement::graph::TileGraph;
use crate::placement::topology::Topology;

/// Each pair is for columns and then for rows.
#[derive(Clone)]
pub struct Grid {
    pub shape: [usize; 2],
    /// The machine at each place, row by row.
    pub machines: Vec<usize>,
    /// Where each strip begins, and then where the last one ends. No strip is empty.
    pub walls: [Vec<u32>; 2],
}

impl Grid {
    /// With strips in proportion to the `widths` of their columns and rows.
    pub fn new(machines: Vec<usize>, widths: &[Vec<f64>; 2], size: [u32; 2], laps: [usize; 2]) -> Self {
        let walls = [0, 1].map(|axis| {
            let (strips, length) = (laps[axis] * widths[axis].len(), size[axis]);
            let scale = f64::from(length) / widths[axis].iter().sum::<f64>() / laps[axis] as f64;
            let (mut walls, mut exact) = (vec![0], 0.0);
            for (strip, width) in widths[axis].iter().cycle().take(strips).enumerate() {
                exact += width * scale;
                let room_for_the_rest = length - (strips - 1 - strip) as u32;
                walls.push((exact.round() as u32).clamp(walls[strip] + 1, room_for_the_rest));
            }
            walls
        });
        Self { shape: widths.each_ref().map(Vec::len), machines, walls }
    }

    /// The machine in a line of one axis and a line of the other.
    pub fn machine(&self, axis: usize, line: usize, crossing: usize) -> usize {
        let [column, row] = if axis == 0 { [line, crossing] } else { [crossing, line] };
        self.machines[row * self.shape[0] + column]
    }

    /// The strip at each coordinate.
    pub fn strips(&self, axis: usize) -> Vec<usize> {
        let strips = self.walls[axis].windows(2).enumerate();
        strips.flat_map(|(strip, walls)| (walls[0]..walls[1]).map(move |_| strip)).collect()
    }

    /// Every machine uses `workers_each` of its workers.
    pub fn owners(&self, graph: &TileGraph, topology: &Topology, workers_each: usize) -> Vec<WorkerId> {
        let (strips, [columns, rows]) = ([0, 1].map(|axis| self.strips(axis)), self.shape);
        // With this twist, a worker's cells lie about equally far apart in all directions.
        let twist = workers_each.isqrt();
        let owner = |&[x, y]: &[u32; 2]| {
            let (across, down) = (strips[0][x as usize], strips[1][y as usize]);
            let workers = &topology.machines[self.machine(0, across % columns, down % rows)];
            (workers.start + (across / columns + twist * (down / rows)) % workers_each) as WorkerId
        };
        graph.points.iter().map(owner).collect()
    }
}
