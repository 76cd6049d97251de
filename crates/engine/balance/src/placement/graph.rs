//! Whole-number coordinates for tiles, and which tiles swap events.

use tidewarp_model::TileGeometry;

/// The map, stretched along each axis so that its columns and rows hold about equally many tiles.
///
/// Tiles that already lie in columns and rows keep them. On an uneven map a point may hold several tiles
/// or none. A map without positions is a single row.
pub struct TileGraph {
    pub knowledge: Knowledge,
    pub points: Vec<[u32; 2]>,
    pub size: [u32; 2],
    /// The LPs in each tile.
    pub sizes: Vec<f64>,
    /// Where each tile's sides begin, and then where the last one's end.
    starts: Vec<u32>,
    sides: Vec<Side>,
}

/// What the model has told of its tiles.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Knowledge {
    /// Where they lie, which is in columns and rows, and that only those side by side have a border.
    Lattice,
    /// Where they lie, and perhaps their borders.
    Map,
    Borders,
    /// Tiles with close numbers are guessed to be neighbours, but any tile may send to any other.
    Nothing,
}

/// A border, as one of its tiles sees it.
#[derive(Clone, Copy, Default)]
pub struct Side {
    pub tile: u32,
    /// The harm of parting the two tiles: more with more traffic, and with shorter delays. The mean is 1.
    pub weight: f32,
}

impl TileGraph {
    pub fn new(map: &TileGeometry) -> Self {
        let tiles = map.tiles();
        let (mut knowledge, points) = match &map.positions {
            Some(positions) => (Knowledge::Map, points_of(positions)),
            None => {
                let knowledge = if map.borders.is_empty() { Knowledge::Nothing } else { Knowledge::Borders };
                (knowledge, (0..tiles as u32).map(|tile| [tile, 0]).collect())
            }
        };
        assert_eq!(points.len(), tiles, "one position for each tile");

        let given = map
            .borders
            .iter()
            .map(|border| (border.tiles, border.traffic / border.least_delay.max(1) as f32));
        let borders: Vec<_> = if map.borders.is_empty() { side_by_side(&points) } else { given.collect() };
        let steps_apart = |[one, other]: [u32; 2]| {
            (0..2).map(|axis| points[one as usize][axis].abs_diff(points[other as usize][axis])).sum::<u32>()
        };
        if knowledge == Knowledge::Map && borders.iter().all(|&(pair, _)| steps_apart(pair) == 1) {
            knowledge = Knowledge::Lattice;
        }
        let mean = borders.iter().map(|&(_, weight)| f64::from(weight)).sum::<f64>() / borders.len() as f64;
        let mut starts = vec![0; tiles + 1];
        borders.iter().flat_map(|(pair, _)| pair).for_each(|&tile| starts[tile as usize] += 1);
        (1..=tiles).for_each(|tile| starts[tile] += starts[tile - 1]);
        let mut sides = vec![Side::default(); 2 * borders.len()];
        for &([one, other], weight) in &borders {
            let weight = if mean.is_normal() { weight / mean as f32 } else { 1.0 };
            for (from, tile) in [(one, other), (other, one)] {
                starts[from as usize] -= 1;
                sides[starts[from as usize] as usize] = Side { tile, weight };
            }
        }
        let size = [0, 1].map(|axis| points.iter().map(|point| point[axis] + 1).max().unwrap_or(1));
        let sizes = map.sizes.iter().map(|&lps| lps.into()).collect();
        Self { knowledge, points, size, sizes, starts, sides }
    }

    pub fn has_map(&self) -> bool {
        matches!(self.knowledge, Knowledge::Lattice | Knowledge::Map)
    }

    pub fn tiles(&self) -> usize {
        self.points.len()
    }

    /// What each tile is likely to cost before anything is measured: its LPs, times how busy its borders are.
    pub fn likely_work(&self) -> Vec<f64> {
        let of = |(tile, lps): (usize, &f64)| match self.sides(tile) {
            [] => *lps,
            sides => lps * sides.iter().map(|side| f64::from(side.weight)).sum::<f64>() / sides.len() as f64,
        };
        self.sizes.iter().enumerate().map(of).collect()
    }

    pub fn sides(&self, tile: usize) -> &[Side] {
        &self.sides[self.starts[tile] as usize..self.starts[tile + 1] as usize]
    }

    /// The tiles that swap events with this one.
    pub fn beside(&self, tile: usize) -> impl Iterator<Item = usize> + '_ {
        self.sides(tile).iter().map(|side| side.tile as usize)
    }
}

/// A place along a curve that fills the plane, so that points with close places lie close together.
pub fn along_curve([x, y]: [u32; 2]) -> u64 {
    fast_hilbert::xy2h(x, y, 32)
}

fn points_of(positions: &[[f32; 2]]) -> Vec<[u32; 2]> {
    let values = [0, 1].map(|axis| positions.iter().map(|position| position[axis]).collect::<Vec<_>>());
    let mut ranks = values.each_ref().map(|values| distinct_ranks(values));
    let count = |ranks: &[u32]| ranks.iter().max().map_or(1, |&last| last as usize + 1);
    if count(&ranks[0]) * count(&ranks[1]) > 2 * positions.len() {
        ranks = values.each_ref().map(|values| quantiles(values, positions.len().isqrt()));
    }
    ranks[0].iter().zip(&ranks[1]).map(|(&x, &y)| [x, y]).collect()
}

/// Joins each tile to the next in its row, and to the next in its column.
fn side_by_side(points: &[[u32; 2]]) -> Vec<([u32; 2], f32)> {
    let mut borders = Vec::new();
    for axis in [0, 1] {
        let line = |tile: u32| points[tile as usize][1 - axis];
        let mut order: Vec<u32> = (0..points.len() as u32).collect();
        order.sort_by_key(|&tile| (line(tile), points[tile as usize][axis]));
        let pairs = order.windows(2).filter(|pair| line(pair[0]) == line(pair[1]));
        borders.extend(pairs.map(|pair| ([pair[0], pair[1]], 1.0)));
    }
    borders
}

fn sorted(values: &[f32]) -> Vec<f32> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f32::total_cmp);
    sorted
}

fn count_below(sorted: &[f32], value: f32) -> usize {
    sorted.partition_point(|other| other.total_cmp(&value).is_lt())
}

fn distinct_ranks(values: &[f32]) -> Vec<u32> {
    let mut distinct = sorted(values);
    distinct.dedup_by_key(|value| value.to_bits());
    values.iter().map(|&value| count_below(&distinct, value) as u32).collect()
}

fn quantiles(values: &[f32], bins: usize) -> Vec<u32> {
    let sorted = sorted(values);
    values.iter().map(|&value| (count_below(&sorted, value) * bins / values.len()) as u32).collect()
}
