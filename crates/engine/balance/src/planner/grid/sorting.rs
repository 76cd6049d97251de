//! Chooses a grid's shape, and each machine's place in it.
//!
//! A row has one height, so machines of like capacity share a row. Those that do not fill one, and any that would cost more
//! than they bring, are left over as spares.

use super::{step_time, weight_of};

/// A longer grid repeats so seldom in one direction that few machines would share a hot spot.
const GREATEST_ASPECT: usize = 3;
const FEWEST_LINES: usize = 3;
const FITTING_ROUNDS: usize = 8;

pub struct Sorting {
    /// Row by row.
    pub machines: Vec<usize>,
    /// Of columns and of rows. Each list adds up to 1.
    pub widths: [Vec<f64>; 2],
    /// For a whole demand of 1, spread evenly.
    time: f64,
}

/// `fixed` is each machine's own demand, over that of all the tiles. `narrowest` gives the least width of a line, for a shape that the map has room for.
pub fn best(
    capacities: &[f64],
    fixed: f64,
    narrowest: impl Fn([usize; 2]) -> Option<[f64; 2]>,
) -> Option<Sorting> {
    let mut fastest_first: Vec<usize> = (0..capacities.len()).collect();
    fastest_first.sort_by(|&one, &other| capacities[other].total_cmp(&capacities[one]));
    let shapes = shapes(capacities.len()).filter_map(|shape| Some((shape, narrowest(shape)?)));
    let sortings = shapes.map(|(shape, narrowest)| sort(capacities, fixed, &fastest_first, shape, narrowest));
    sortings.min_by(|one, other| one.time.total_cmp(&other.time))
}

/// Those that leave at most a quarter of the machines over.
pub fn shapes(machines: usize) -> impl Iterator<Item = [usize; 2]> {
    let with_rows = move |rows: usize| (rows..=machines / rows).map(move |columns| [columns, rows]);
    let all = (FEWEST_LINES..=machines.isqrt()).flat_map(with_rows);
    all.filter(move |&[columns, rows]| {
        columns <= GREATEST_ASPECT * rows && 4 * columns * rows >= 3 * machines
    })
}

fn sort(
    capacities: &[f64],
    fixed: f64,
    fastest_first: &[usize],
    shape: [usize; 2],
    narrowest: [f64; 2],
) -> Sorting {
    let [columns, rows] = shape;
    // Wide and narrow lines alternate, so that every stretch of the map has about as many.
    let rank =
        |line: usize, lines: usize| if line.is_multiple_of(2) { line / 2 } else { lines - 1 - line / 2 };
    let place =
        |place: usize| fastest_first[rank(place / columns, rows) * columns + rank(place % columns, columns)];
    let machines: Vec<usize> = (0..columns * rows).map(place).collect();
    let time_at = |widths: &[Vec<f64>; 2], [column, row]: [usize; 2]| {
        (fixed + widths[0][column] * widths[1][row]) / capacities[machines[row * columns + column]]
    };
    let mut widths = shape.map(|lines| vec![1.0 / lines as f64; lines]);
    for axis in [1, 0].repeat(FITTING_ROUNDS) {
        let time_of = |line: usize| {
            let place = |crossing| if axis == 0 { [line, crossing] } else { [crossing, line] };
            step_time(
                (0..shape[1 - axis]).map(|crossing| weight_of(time_at(&widths, place(crossing)))).sum(),
                1,
            )
        };
        let wanted: Vec<f64> = (0..shape[axis]).map(|line| widths[axis][line] / time_of(line)).collect();
        let least = narrowest[axis] * wanted.iter().sum::<f64>();
        let total: f64 = wanted.iter().map(|width| width.max(least)).sum();
        widths[axis] = wanted.iter().map(|width| width.max(least) / total).collect();
    }
    let weight = (0..machines.len())
        .map(|place| weight_of(time_at(&widths, [place % columns, place / columns])))
        .sum();
    Sorting { time: step_time(weight, machines.len()), machines, widths }
}
