//! A grid of machines, repeated across the map.
//!
//! Walls run the whole length of the map and divide it into strips, which go to the grid's columns and rows in turn. However
//! the walls stand, a machine has four neighbours. So has a worker, since a cell's worker follows from its lap.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_model::WorkerId;

use crate::placement::graph::TileGraph;
use crate::placement::topology::Topology;
use crate::placement::torus::GOLDEN_FRACTION;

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
    /// Shares out the tiles across each column and row among its laps, of which each gets at least one.
    pub fn new(machines: Vec<usize>, lengths: &[Vec<usize>; 2], laps: [usize; 2]) -> Self {
        let walls = [0, 1].map(|axis| {
            // Each line has its wider strips in other laps, so that the laps are about equally long.
            let before = |lap: usize, line: usize| {
                let phase = ((line as f64 * GOLDEN_FRACTION).fract() * laps[axis] as f64) as usize;
                ((lap * lengths[axis][line] + phase) / laps[axis]) as u32
            };
            let mut walls = vec![0];
            for (lap, line) in
                (0..laps[axis]).flat_map(|lap| (0..lengths[axis].len()).map(move |line| (lap, line)))
            {
                walls.push(walls[walls.len() - 1] + before(lap + 1, line) - before(lap, line));
            }
            walls
        });
        Self { shape: lengths.each_ref().map(Vec::len), machines, walls }
    }

    /// The grid that the first row and column of tiles suggest. The rest may not agree.
    pub fn suggested_by(graph: &TileGraph, machine_of: impl Fn(usize) -> usize) -> Option<Self> {
        let tiles: BTreeMap<[u32; 2], usize> = graph.points.iter().copied().zip(0..).collect();
        let at = |point: [u32; 2]| tiles.get(&point).map(|&tile| machine_of(tile));
        let edge = |axis: usize, along: u32| at(if axis == 0 { [along, 0] } else { [0, along] });
        let walls = [0, 1].map(|axis| {
            let is_wall = |&along: &u32| along == 0 || edge(axis, along) != edge(axis, along - 1);
            Vec::from_iter((0..graph.size[axis]).filter(is_wall).chain([graph.size[axis]]))
        });
        let shape = [0, 1].map(|axis| {
            let starts = &walls[axis][1..walls[axis].len() - 1];
            1 + starts.iter().take_while(|&&start| edge(axis, start) != edge(axis, 0)).count()
        });
        let place = |place: usize| at([walls[0][place % shape[0]], walls[1][place / shape[0]]]);
        let machines: Vec<usize> = (0..shape[0] * shape[1]).map(place).collect::<Option<_>>()?;
        (BTreeSet::from_iter(&machines).len() == machines.len()).then_some(Self { shape, machines, walls })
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

    /// The part of the work at each place, if these parts of it lie at each coordinate of the two axes.
    pub fn shares(&self, profiles: [&[f64]; 2]) -> Vec<f64> {
        let [columns, rows] = [0, 1].map(|axis| {
            let mut lines = vec![0.0; self.shape[axis]];
            for (strip, part) in self.strips(axis).into_iter().zip(profiles[axis]) {
                lines[strip % self.shape[axis]] += part;
            }
            lines
        });
        rows.iter().flat_map(|row| columns.iter().map(move |column| row * column)).collect()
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
