//! Moves a grid's walls, a tile at a time, to where its machines would take the least time.
//!
//! One step widens a strip and narrows another nearby, and the strips between them slide along.

use super::layout::Grid;
use super::{Situation, weight_of};

const MOST_PASSES: usize = 4;
const MOST_STEPS_IN_A_PASS: usize = 60;

/// Each wall that moves must lower the sum of the machines' weights by `least_gain` of it.
pub fn fit(grid: &mut Grid, situation: &Situation, least_gain: f64) {
    for _ in 0..MOST_PASSES {
        let steps = [0, 1].map(|axis| {
            let mut fitting = Fitting::new(grid, situation, axis);
            let steps = std::iter::from_fn(|| fitting.take_best_step(&mut grid.walls[axis], least_gain));
            steps.take(MOST_STEPS_IN_A_PASS).count()
        });
        if steps == [0; 2] {
            return;
        }
    }
}

/// The walls of one axis, while those of the other stand still. A *line* is a column or a row of the grid.
struct Fitting {
    lines: usize,
    /// By coordinate, and then by the line of the other axis.
    demand: Vec<Vec<f64>>,
    /// By line, and then likewise.
    loads: Vec<Vec<f64>>,
    capacities: Vec<Vec<f64>>,
}

/// The walls from `first` to `last` all move by one tile.
#[derive(Clone, Copy)]
struct Step {
    first: usize,
    last: usize,
    is_forwards: bool,
}

impl Fitting {
    fn new(grid: &Grid, situation: &Situation, axis: usize) -> Self {
        let (lines, crossings, crossing_strips) =
            (grid.shape[axis], grid.shape[1 - axis], grid.strips(1 - axis));
        let mut demand = vec![vec![0.0; crossings]; situation.graph.size[axis] as usize];
        for (point, amount) in situation.graph.points.iter().zip(situation.demand) {
            demand[point[axis] as usize][crossing_strips[point[1 - axis] as usize] % crossings] += amount;
        }
        let mut loads = vec![vec![situation.fixed; crossings]; lines];
        grid.strips(axis)
            .iter()
            .zip(&demand)
            .for_each(|(strip, amounts)| add(&mut loads[strip % lines], amounts, 1.0));
        let capacity = |line, crossing| situation.capacities[grid.machine(axis, line, crossing)];
        let capacities =
            (0..lines).map(|line| (0..crossings).map(|it| capacity(line, it)).collect()).collect();
        Self { lines, demand, loads, capacities }
    }

    fn take_best_step(&mut self, walls: &mut [u32], least_gain: f64) -> Option<Step> {
        let weights: Vec<f64> = (0..self.lines).map(|line| self.weight(line, None, None)).collect();
        let price = least_gain * weights.iter().sum::<f64>();
        let mut best: Option<(f64, Step)> = None;
        for (first, is_forwards) in (1..walls.len() - 1).flat_map(|first| [(first, true), (first, false)]) {
            // A wall hands the tiles that it passes from the strip ahead of it to the strip behind.
            let passed = |wall: usize| Some((walls[wall] - u32::from(!is_forwards)) as usize);
            let gain_of = |strip: usize, at_start, at_end| {
                let (gained, lost) = if is_forwards { (at_end, at_start) } else { (at_start, at_end) };
                weights[strip % self.lines] - self.weight(strip % self.lines, gained, lost)
            };
            let mut gain = gain_of(first - 1, None, passed(first));
            for last in first..(first + self.lines - 1).min(walls.len() - 1) {
                gain -= price;
                let narrowed = if is_forwards { last } else { first - 1 };
                let total = gain + gain_of(last, passed(last), None);
                if walls[narrowed + 1] - walls[narrowed] > 1 && total > best.map_or(0.0, |(most, _)| most) {
                    best = Some((total, Step { first, last, is_forwards }));
                }
                gain += gain_of(last, passed(last), passed(last + 1).filter(|_| last + 2 < walls.len()));
            }
        }
        best.map(|(_, step)| step).inspect(|&step| self.take(step, walls))
    }

    fn take(&mut self, Step { first, last, is_forwards }: Step, walls: &mut [u32]) {
        for (wall, place) in walls.iter_mut().enumerate().take(last + 1).skip(first) {
            let (passed, sign) = if is_forwards { (*place, 1.0) } else { (*place - 1, -1.0) };
            add(&mut self.loads[(wall - 1) % self.lines], &self.demand[passed as usize], sign);
            add(&mut self.loads[wall % self.lines], &self.demand[passed as usize], -sign);
            *place = if is_forwards { *place + 1 } else { *place - 1 };
        }
    }

    /// Of a line's machines, if it gained the tiles at one coordinate and lost those at another.
    fn weight(&self, line: usize, gained: Option<usize>, lost: Option<usize>) -> f64 {
        let at = |coordinate: Option<usize>, crossing: usize| {
            coordinate.map_or(0.0, |it| self.demand[it][crossing])
        };
        let machines = self.loads[line].iter().zip(&self.capacities[line]).enumerate();
        machines
            .map(|(it, (load, capacity))| weight_of((load + at(gained, it) - at(lost, it)) / capacity))
            .sum()
    }
}

fn add(sums: &mut [f64], amounts: &[f64], sign: f64) {
    sums.iter_mut().zip(amounts).for_each(|(sum, amount)| *sum += sign * amount);
}
