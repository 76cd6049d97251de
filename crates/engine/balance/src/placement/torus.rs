//! Small cells dealt round a twisted torus of machines.
//!
//! The machines form a ring. The ring is rolled along each band of the map, and every band starts further
//! round than the last. So a machine has the same four neighbours everywhere, for any number of machines, primes
//! included, and a share of every hot spot wider than the pattern.

use tidewarp_model::WorkerId;

use super::graph::{TileGraph, along_curve};
use super::topology::Topology;

/// Multiples of this are spread as evenly round a circle as any can be.
pub const GOLDEN_FRACTION: f64 = 0.618_033_988_749_895;

/// How many times the torus repeats across the map, if the tiles are small enough.
const REPEATS: f64 = 10.0;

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
    /// The side of a machine's cell in tiles, unless one is given. It holds whole blocks.
    pub fn cell_side(graph: &TileGraph, topology: &Topology, given: Option<u32>) -> u32 {
        let block = block_side(graph, topology);
        given
            .unwrap_or(((ideal_side(graph, topology.machines.len()) / block).round().max(1.0) * block) as u32)
    }

    pub fn new(graph: &TileGraph, topology: &Topology, cell_side: Option<u32>) -> Self {
        let (machines, block) = (topology.machines.len(), block_side(graph, topology));
        let cell = [Self::cell_side(graph, topology, cell_side); 2];
        // Events that cross between workers cause most rollbacks, so a small cell is not divided.
        let tiles_each = graph.tiles() / topology.workers();
        let is_whole = cell[0] <= 3 && tiles_each >= 4 * (cell[0] * cell[1]) as usize;
        let block = if is_whole { cell } else { [block as u32; 2] };

        let (width, height) = (u64::from(cell[0]), u64::from(cell[1]));
        let length = machines as u64 * width;
        // Where cells are whole, each lap of the ring goes to a machine's next worker. So the workers form a torus too,
        // with a longer ring, and each has as few neighbours as its machine has.
        let laps = if is_whole { topology.workers().div_ceil(machines) as u64 } else { 1 };
        // A twist with a large factor in common with the ring would keep each column of the map to a few machines.
        let twists = (0..length).step_by(width as usize);
        let twists = twists.filter(|&twist| gcd(twist, length) <= width);
        let twists = well_spread(twists, length, height, 0.75)
            .flat_map(|twist| (0..laps).map(move |lap| twist + lap * length));
        let twists = well_spread(twists, laps * length, height, 0.4);
        let twist =
            twists.min_by_key(|&twist| most_laid(graph.size, cell, laps * length, twist)).unwrap_or(0);
        Self { cell, block, length, twist }
    }

    /// The tiles in a cell, if each goes whole to one worker.
    pub fn whole_cell(&self) -> Option<u32> {
        (self.block == self.cell).then_some(self.cell[0] * self.cell[1])
    }

    /// How far round the ring a point lies, from 0 to 1.
    fn phase(&self, [x, y]: [u32; 2]) -> f64 {
        let band = u64::from(y / self.cell[1]);
        // A wall that falls inside a tile has it on one side in some bands, and on the other in the rest.
        let within_tile = (0.5 + band as f64 * GOLDEN_FRACTION).fract();
        ((self.distance([x, y]) % self.length) as f64 + within_tile) / self.length as f64
    }

    /// Gives each machine an arc of the ring in proportion to its workers, and deals its tiles round those.
    pub fn deal(&self, graph: &TileGraph, topology: &Topology) -> Vec<WorkerId> {
        let mut tiles_by_machine = vec![Vec::new(); topology.machines.len()];
        for (tile, &point) in graph.points.iter().enumerate() {
            let worker = (self.phase(point) * topology.workers() as f64) as usize;
            tiles_by_machine[topology.machine_of[worker.min(topology.workers() - 1)]].push(tile);
        }
        let mut owners = vec![0; graph.tiles()];
        for (workers, tiles) in topology.machines.iter().zip(tiles_by_machine) {
            let points: Vec<_> = tiles.iter().map(|&tile| graph.points[tile]).collect();
            let turns = if self.whole_cell().is_some() { self.laps(&points) } else { self.blocks(&points) };
            for (tile, turn) in tiles.into_iter().zip(turns) {
                owners[tile] = (workers.start + turn % workers.len()) as WorkerId;
            }
        }
        owners
    }

    /// The lap of the ring in which each point lies.
    fn laps(&self, points: &[[u32; 2]]) -> Vec<usize> {
        points.iter().map(|&point| (self.distance(point) / self.length) as usize).collect()
    }

    /// How far the ring has been rolled when it comes to a point.
    fn distance(&self, [x, y]: [u32; 2]) -> u64 {
        u64::from(x) + u64::from(y / self.cell[1]) * self.twist
    }

    /// The block in which each point lies. They are numbered along a curve, so that any part of the map has a run.
    fn blocks(&self, points: &[[u32; 2]]) -> Vec<usize> {
        let places: Vec<u64> = points.iter().map(|&point| along_curve(self.block_at(point))).collect();
        let mut distinct = places.clone();
        distinct.sort_unstable();
        distinct.dedup();
        places.iter().map(|place| distinct.partition_point(|other| other < place)).collect()
    }

    /// Blocks are offset with their band, so that they do not straddle cells.
    fn block_at(&self, [x, y]: [u32; 2]) -> [u32; 2] {
        let offset = u64::from(y / self.cell[1]) * self.twist % u64::from(self.block[0]);
        [(x + offset as u32) / self.block[0], y / self.block[1]]
    }
}

fn ideal_side(graph: &TileGraph, owners: usize) -> f64 {
    let (tiles_each, is_a_row) = (graph.tiles() as f64 / owners as f64, graph.size[1] == 1);
    (if is_a_row { tiles_each } else { tiles_each.sqrt() }) / REPEATS
}

fn block_side(graph: &TileGraph, topology: &Topology) -> f64 {
    ideal_side(graph, topology.workers()).round().max(1.0)
}

/// The twists that spread an owner's cells at least this well, against the best of them.
fn well_spread(
    twists: impl Iterator<Item = u64>,
    length: u64,
    height: u64,
    part: f64,
) -> impl Iterator<Item = u64> {
    let rated: Vec<_> = twists.map(|twist| (twist, nearest_repeat(length, height, twist) as f64)).collect();
    let best = rated.iter().map(|&(_, spread)| spread).fold(0.0, f64::max);
    rated.into_iter().filter(move |&(_, spread)| spread >= part * best).map(|(twist, _)| twist)
}

/// The most times that any one cell of a ring is laid on a map of this size, besides whole laps.
fn most_laid(size: [u32; 2], [width, height]: [u32; 2], length: u64, twist: u64) -> u32 {
    let mut times = vec![0; (length / u64::from(width)) as usize];
    for band in 0..u64::from(size[1].div_ceil(height)) {
        for x in (0..u64::from(size[0]) % length).step_by(width as usize) {
            times[((x + band * twist) % length / u64::from(width)) as usize] += 1;
        }
    }
    times.into_iter().max().unwrap_or(0)
}

/// The squared distance between the two closest cells of one owner. Where this is largest, the cells are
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
