//! Small blocks dealt round a twisted torus of workers.
//!
//! The workers form a ring, one or a few deep. The ring is rolled along each band of the map, and
//! every band starts further round than the last. So a worker has the same four neighbours everywhere,
//! for any number of workers, primes included, and a share of every hot spot wider than the pattern.

use tidewarp_model::WorkerId;

use crate::placement::grid::TileGrid;
use crate::placement::topology::Topology;

/// How many times the pattern repeats across the map, if the tiles are small enough.
const REPEATS: f64 = 10.0;

pub fn deal(grid: &TileGrid, topology: &Topology) -> Vec<WorkerId> {
    let tiles_each = grid.tiles() as f64 / topology.workers() as f64;
    let (side, depth) =
        if grid.is_a_row() { (tiles_each, 1) } else { (tiles_each.sqrt(), ring_depth(topology)) };
    let block = (side / REPEATS).round().max(1.0) as usize;
    let length = topology.workers() / depth;
    let twist = (0..length).max_by_key(|&twist| nearest_repeat(length, depth, twist)).unwrap_or(0);

    let owner = |point: &[u32; 2]| {
        let [column, row] = point.map(|coordinate| coordinate as usize / block);
        ((column + row / depth * twist) % length * depth + row % depth) as WorkerId
    };
    grid.points.iter().map(owner).collect()
}

/// The depth that makes each machine's stretch of the ring squarest, so that fewest neighbours are remote.
fn ring_depth(topology: &Topology) -> usize {
    let suits = |depth: &usize| {
        topology.machines.iter().all(|workers| workers.len() % depth == 0 && depth * depth <= workers.len())
    };
    (1..=topology.workers().isqrt()).rfind(suits).unwrap_or(1)
}

/// The squared distance between the two closest blocks of one worker. Where this is largest, the
/// blocks are spread most evenly.
fn nearest_repeat(length: usize, depth: usize, twist: usize) -> usize {
    let bands_away = |bands: usize| {
        let offset = bands * twist % length;
        offset.min(length - offset).pow(2) + (bands * depth).pow(2)
    };
    (1..=2 * length.isqrt()).map(bands_away).fold(length * length, usize::min)
}
