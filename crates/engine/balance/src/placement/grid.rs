//! Whole-number coordinates for tiles, and which tiles touch.

use tidewarp_model::TileGeometry;

const NO_TILE: u32 = u32::MAX;

/// The map, stretched along each axis so that its columns and rows hold about equally many tiles.
///
/// Tiles that already lie in columns and rows keep them. On an uneven map a point may hold several tiles
/// or none. A map without positions is a single row.
pub struct TileGrid {
    pub points: Vec<[u32; 2]>,
    pub size: [u32; 2],
    /// The tiles before and after each tile, along its row and then along its column.
    sides: Vec<[u32; 4]>,
}

impl TileGrid {
    pub fn new(map: &TileGeometry) -> Self {
        let tiles = map.tiles();
        let positions = match &map.positions {
            Some(positions) => positions.clone(),
            None => (0..tiles).map(|tile| [tile as f32, 0.0]).collect(),
        };
        assert_eq!(positions.len(), tiles, "one position for each tile");

        let along = |axis: usize| positions.iter().map(|position| position[axis]).collect::<Vec<_>>();
        let values = [along(0), along(1)];
        let mut ranks = values.each_ref().map(|values| distinct_ranks(values));
        let count = |ranks: &[u32]| ranks.iter().max().map_or(1, |last| last + 1);
        if count(&ranks[0]) as usize * count(&ranks[1]) as usize > 2 * tiles {
            ranks = values.each_ref().map(|values| quantiles(values, tiles.isqrt()));
        }

        let points = ranks[0].iter().zip(&ranks[1]).map(|(&x, &y)| [x, y]).collect();
        let mut grid =
            Self { points, size: [count(&ranks[0]), count(&ranks[1])], sides: vec![[NO_TILE; 4]; tiles] };
        grid.join_along(0);
        grid.join_along(1);
        grid
    }

    pub fn tiles(&self) -> usize {
        self.points.len()
    }

    pub fn is_a_row(&self) -> bool {
        self.size[1] == 1
    }

    /// The tiles that are taken to swap events with this one.
    pub fn beside(&self, tile: usize) -> impl Iterator<Item = usize> + '_ {
        self.sides[tile].iter().filter(|&&side| side != NO_TILE).map(|&side| side as usize)
    }

    fn join_along(&mut self, axis: usize) {
        let mut order: Vec<usize> = (0..self.tiles()).collect();
        order.sort_by_key(|&tile| (self.points[tile][1 - axis], self.points[tile][axis]));
        for pair in order.windows(2) {
            if self.points[pair[0]][1 - axis] == self.points[pair[1]][1 - axis] {
                self.sides[pair[1]][2 * axis] = pair[0] as u32;
                self.sides[pair[0]][2 * axis + 1] = pair[1] as u32;
            }
        }
    }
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
