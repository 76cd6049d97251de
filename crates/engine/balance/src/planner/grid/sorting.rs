//! Chooses a grid's shape, each machine's place in it, and how often it repeats.
//!
//! A row has one height, so machines of like capacity share a row. Those that do not fill one, and any that would cost more
//! than they bring, are left over as spares. Each zone has rows of its own, so that most neighbours share a zone.
//! Where busy roads recur in step with the grid, some places get more of them, and those go to the faster machines.

use super::layout::Grid;
use super::{GridPlanner, step_time, weight_of};
use crate::placement::graph::TileGraph;

/// A longer grid repeats so seldom in one direction that few machines would share a hot spot.
const GREATEST_ASPECT: usize = 3;
const FEWEST_LINES: usize = 2;
/// Fewer can all be neighbours, and are evened out by diffusion.
const FEWEST_MACHINES: usize = 9;
const FITTING_ROUNDS: usize = 4;
/// What hot spots are expected to add to the time, for each doubling of the square of the distance between a machine's cells.
const COARSENESS: f64 = 0.05;

/// Those that leave at most a quarter of the machines over.
pub fn shapes(machines: usize) -> impl Iterator<Item = [usize; 2]> {
    let with_rows = move |rows: usize| (FEWEST_LINES..=machines / rows).map(move |columns| [columns, rows]);
    (FEWEST_LINES..=machines / FEWEST_LINES).flat_map(with_rows).filter(move |&[columns, rows]| {
        columns.max(rows) <= GREATEST_ASPECT * columns.min(rows)
            && columns * rows >= FEWEST_MACHINES.max((3 * machines).div_ceil(4))
    })
}

/// Gives the grid, and its time for a demand of 1 that lies as `work` does. `fixed` is each machine's own demand.
pub fn best(
    planner: &GridPlanner,
    graph: &TileGraph,
    work: &[f64],
    capacities: &[f64],
    fixed: f64,
) -> Option<(Grid, f64)> {
    let mut fastest_first: Vec<usize> = (0..capacities.len()).collect();
    fastest_first.sort_by(|&one, &other| capacities[other].total_cmp(&capacities[one]));
    let axes = [0, 1].map(|axis| Axis::of(graph, work, axis));
    let usual_period = planner.cell * (capacities.len() as f64).sqrt();
    let mut best: Option<(Grid, f64)> = None;
    for shape in shapes(capacities.len()) {
        let machines = arrange(&fastest_first[..shape[0] * shape[1]], shape, &planner.zones);
        let by_place = Vec::from_iter(machines.iter().map(|&machine| capacities[machine]));
        let fit = Fit { shape, capacities: by_place, fixed, axes: &axes };
        for laps in planner.laps(graph, shape) {
            let mut grid = Grid::new(machines.clone(), &fit.lengths(laps), laps);
            let shares = grid.shares(axes.each_ref().map(|axis| &axis.profile[..]));
            match_places(&mut grid.machines, &shares, capacities, &planner.zones);
            let times = grid.machines.iter().zip(shares).map(|(&it, share)| (fixed + share) / capacities[it]);
            let time = step_time(times.map(weight_of).sum(), machines.len());
            let excess = |axis: usize| (axes[axis].whole() / laps[axis] as f64 / usual_period).powi(2) - 1.0;
            let time = time * (1.0 + COARSENESS * (excess(0).max(0.0) + excess(1).max(0.0)));
            if best.as_ref().is_none_or(|&(_, least)| time < least) {
                best = Some((grid, time));
            }
        }
    }
    best
}

/// Row by row. The slowest lines come first and last, where the map's edges leave them the least.
fn arrange(fastest_first: &[usize], [columns, _]: [usize; 2], zones: &[usize]) -> Vec<usize> {
    let mut machines = fastest_first.to_vec();
    machines.sort_by_key(|&machine| zones[machine]);
    // Where two zones share a row, their machines in it are alike.
    let by_zone = machines.chunk_by_mut(|&one, &other| zones[one] == zones[other]);
    by_zone.rev().skip(1).step_by(2).for_each(<[usize]>::reverse);
    machines.rotate_right(columns);
    machines.chunks_mut(columns).for_each(|row| row.rotate_right(1));
    machines
}

/// Gives the largest of each zone's places to the fastest of its machines, and so on down.
pub fn match_places(machines: &mut [usize], shares: &[f64], capacities: &[f64], zones: &[usize]) {
    let ranked = |size: &dyn Fn(usize) -> f64| {
        let (mut places, zone) = (Vec::from_iter(0..machines.len()), |place: usize| zones[machines[place]]);
        places.sort_by(|&one, &other| zone(one).cmp(&zone(other)).then(size(one).total_cmp(&size(other))));
        places
    };
    let (places, holders) = (ranked(&|place| shares[place]), ranked(&|place| capacities[machines[place]]));
    let before = machines.to_vec();
    places.into_iter().zip(holders).for_each(|(place, holder)| machines[place] = before[holder]);
}

struct Axis {
    /// The part of the work at each coordinate.
    profile: Vec<f64>,
    tiles: usize,
    /// The part of a tile by which the first and the last fall short.
    ends: [f64; 2],
}

impl Axis {
    fn of(graph: &TileGraph, work: &[f64], axis: usize) -> Self {
        let [lps, mut profile] = [&graph.sizes, work].map(|amounts| {
            let mut sums = vec![0.0; graph.size[axis] as usize];
            graph.points.iter().zip(amounts).for_each(|(point, amount)| sums[point[axis] as usize] += amount);
            sums
        });
        let total = work.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        profile.iter_mut().for_each(|part| *part /= total);
        let most = lps.iter().copied().fold(1.0, f64::max);
        Self { profile, tiles: lps.len(), ends: [lps[0], lps[lps.len() - 1]].map(|lps| 1.0 - lps / most) }
    }

    fn whole(&self) -> f64 {
        self.tiles as f64 - self.ends[0] - self.ends[1]
    }

    fn shortfall(&self, line: usize, lines: usize) -> f64 {
        self.ends[0] * f64::from(line == 0) + self.ends[1] * f64::from(line == lines - 1)
    }

    /// The tiles across each line, over all its laps, that come nearest to these shares.
    fn apportion(&self, shares: &[f64], laps: usize) -> Vec<usize> {
        let (mut lengths, lines) = (vec![laps; shares.len()], shares.len());
        for _ in laps * lines..self.tiles {
            let load =
                |line: usize| (lengths[line] as f64 + 0.8 - self.shortfall(line, lines)) / shares[line];
            let lightest = (0..lines).min_by(|&one, &other| load(one).total_cmp(&load(other)));
            lengths[lightest.expect("a grid has lines")] += 1;
        }
        lengths
    }

    fn shares(&self, lengths: &[usize]) -> Vec<f64> {
        let share = |(line, &length)| (length as f64 - self.shortfall(line, lengths.len())) / self.whole();
        lengths.iter().enumerate().map(share).collect()
    }
}

struct Fit<'a> {
    shape: [usize; 2],
    /// By place.
    capacities: Vec<f64>,
    fixed: f64,
    axes: &'a [Axis; 2],
}

impl Fit<'_> {
    /// Rows are fitted last, since they have more room.
    fn lengths(&self, laps: [usize; 2]) -> [Vec<usize>; 2] {
        let mut shares = self.shape.map(|lines| vec![1.0 / lines as f64; lines]);
        self.refit(&mut shares, 1);
        [0, 1].map(|axis| {
            self.refit(&mut shares, axis);
            let lengths = self.axes[axis].apportion(&shares[axis], laps[axis]);
            shares[axis] = self.axes[axis].shares(&lengths);
            lengths
        })
    }

    fn refit(&self, shares: &mut [Vec<f64>; 2], axis: usize) {
        for _ in 0..FITTING_ROUNDS {
            let wanted = |line: usize| shares[axis][line] / step_time(self.weight(shares, axis, line), 1);
            let wanted = Vec::from_iter((0..self.shape[axis]).map(wanted));
            let total: f64 = wanted.iter().sum();
            shares[axis] = wanted.iter().map(|share| share / total).collect();
        }
    }

    fn weight(&self, shares: &[Vec<f64>; 2], axis: usize, line: usize) -> f64 {
        let time = |crossing| {
            let [column, row] = if axis == 0 { [line, crossing] } else { [crossing, line] };
            (self.fixed + shares[0][column] * shares[1][row]) / self.capacities[row * self.shape[0] + column]
        };
        (0..self.shape[1 - axis]).map(time).map(weight_of).sum()
    }
}
