//! Small cells dealt round a twisted torus of machines.
//!
//! The machines form a ring. The ring is rolled along each band of the map, and every band starts further
//! round than the last. So a machine has the same few neighbours everywhere, for any number of machines, primes
//! included, and a share of every hot spot wider than the pattern.

use tidewarp_model::WorkerId;
use tidewarp_settings::Tuning;

use super::graph::{TileGraph, along_curve};
use super::topology::Topology;

/// Multiples of this are spread as evenly round a circle as any can be.
const GOLDEN_FRACTION: f64 = 0.618_033_988_749_895;

/// How each band's cells lie on those of the last.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bond {
    /// A machine has four neighbours. No tile can change machine without making a fifth.
    Stacked,
    /// By half a cell. A machine has six neighbours, and they are neighbours of each other in turn.
    Offset,
}

#[derive(Clone)]
pub struct Torus {
    /// The width and height of a machine's cell, and of the blocks in it that go whole to one worker.
    cell: [u32; 2],
    block: [u32; 2],
    /// The ring's length, and how much further round each band starts. Both are in tiles.
    length: u64,
    twist: u64,
}

impl Torus {
    pub fn new(graph: &TileGraph, topology: &Topology, bond: Bond, tuning: &Tuning) -> Self {
        let is_a_row = graph.size[1] == 1;
        let side_for = |owners: usize| {
            let tiles_each = graph.tiles() as f64 / owners as f64;
            (if is_a_row { tiles_each } else { tiles_each.sqrt() }) / tuning.repeats
        };
        let machines = topology.machines.len();
        let block = side_for(topology.workers()).round().max(1.0);
        let side = ((side_for(machines) / block).round().max(1.0) * block) as u32;
        let mut cell = tuning.cell.unwrap_or([side; 2]);
        if bond == Bond::Offset {
            cell[0] = cell[0].max(2);
        }
        // Events that cross between workers cause most rollbacks, so a small cell is not divided.
        let tiles_each = graph.tiles() / topology.workers();
        let is_whole = cell[0] <= 3 && tiles_each >= 4 * (cell[0] * cell[1]) as usize;
        let block = if is_whole { cell } else { [block as u32; 2] };

        let (width, height) = (u64::from(cell[0]), u64::from(cell[1]));
        let length = machines as u64 * width;
        let offset = if bond == Bond::Offset { width / 2 } else { 0 };
        // A twist with a large factor in common with the ring would keep each column of the map to a few machines.
        let twists = (0..length).step_by(width as usize).map(|twist| twist + offset);
        let merit = |&twist: &u64| (gcd(twist, length) <= width, nearest_repeat(length, height, twist));
        Self { cell, block, length, twist: twists.max_by_key(merit).unwrap_or(0) }
    }

    /// How far round the ring a point lies, from 0 to 1.
    pub fn phase(&self, [x, y]: [u32; 2]) -> f64 {
        let band = u64::from(y / self.cell[1]);
        // A wall that falls inside a tile has it on one side in some bands, and on the other in the rest.
        let within_tile = (0.5 + band as f64 * GOLDEN_FRACTION).fract();
        (((u64::from(x) + band * self.twist) % self.length) as f64 + within_tile) / self.length as f64
    }

    /// Gives each machine an arc of the ring in proportion to its workers, and deals its blocks round those.
    pub fn deal(&self, graph: &TileGraph, topology: &Topology) -> Vec<WorkerId> {
        let mut tiles_by_machine = vec![Vec::new(); topology.machines.len()];
        for (tile, &point) in graph.points.iter().enumerate() {
            let worker = (self.phase(point) * topology.workers() as f64) as usize;
            let machine = topology.machine_of[worker.min(topology.workers() - 1)];
            tiles_by_machine[machine].push((along_curve(self.block_at(point)), tile));
        }
        let mut owners = vec![0; graph.tiles()];
        for (workers, mut tiles) in topology.machines.iter().zip(tiles_by_machine) {
            tiles.sort_unstable();
            for (block, worker) in tiles.chunk_by(|one, other| one.0 == other.0).zip(workers.clone().cycle())
            {
                block.iter().for_each(|&(_, tile)| owners[tile] = worker as WorkerId);
            }
        }
        owners
    }

    /// Blocks are offset with their band, so that they do not straddle cells.
    fn block_at(&self, [x, y]: [u32; 2]) -> [u32; 2] {
        let offset = u64::from(y / self.cell[1]) * self.twist % u64::from(self.block[0]);
        [(x + offset as u32) / self.block[0], y / self.block[1]]
    }
}

/// The squared distance between the two closest cells of one machine. Where this is largest, the cells are
/// spread most evenly.
fn nearest_repeat(length: u64, height: u64, twist: u64) -> u64 {
    let bands_away = |bands: u64| {
        let offset = bands * twist % length;
        offset.min(length - offset).pow(2) + (bands * height).pow(2)
    };
    (1..=2 * length.isqrt()).map(bands_away).fold(length * length, u64::min)
}

fn gcd(one: u64, other: u64) -> u64 {
    if other == 0 { one } else { gcd(other, one % other) }
}
