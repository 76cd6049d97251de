//! The city's tiles: rectangles of whole quads, so that every short link lies inside a tile.
//!
//! Quads start at odd coordinates, and so do tiles. A straggler costs most where it rolls back a busy intersection, so the first
//! column and row of tiles are cut short, to keep every border off the arterials and as far from the freeways as can be.

use std::ops::Range;

use tidewarp_model::{Border, LpId, TileGeometry, TileId, Tiling};

use super::district;
use super::lattice::{Lattice, Point};
use super::streets::{is_freeway, least_delay_between_quads_ms};
use crate::Edition;

/// Tiles of 16 by 16 blocks are nearly as fast as any, and still leave a hundred machines enough to share out.
const MOST_TILE_BITS: u32 = 8;
const FEWEST_TILES: u32 = 256;
/// A freeway carries about as much as this many streets, arterials among them.
const STREETS_IN_A_FREEWAY: f32 = 16.0;

pub struct CityTiles {
    lattice: Lattice,
    /// A whole tile is `2^side_bits` blocks long on each axis.
    side_bits: [u32; 2],
    /// The blocks across the first column of tiles, and the first row.
    first: [u32; 2],
    /// The first tile of each row of tiles, and then the number of tiles. The last rows may be short.
    row_starts: Vec<TileId>,
}

impl CityTiles {
    pub fn new(lattice: Lattice, edition: Edition) -> Self {
        let bits = (lattice.count / FEWEST_TILES).max(4).ilog2().min(MOST_TILE_BITS);
        let side_bits = [bits.div_ceil(2), bits / 2];
        // A saved run goes on in the tiles that it began with.
        let first =
            side_bits.map(|bits| if edition >= Edition::Refinements { quietest_start(1 << bits) } else { 1 });
        let mut tiles = Self { lattice, side_bits, first, row_starts: vec![0] };
        // With any point, the lattice holds all those to its south and west.
        let exists = |tiles: &Self, at| lattice.contains(tiles.extent(at).map(|blocks| blocks.start));
        for row in 0.. {
            match (0..).take_while(|&column| exists(&tiles, [column, row])).count() {
                0 => break,
                length => tiles.row_starts.push(tiles.count() + length as u32),
            }
        }
        tiles
    }

    pub fn count(&self) -> u32 {
        self.row_starts[self.row_starts.len() - 1]
    }

    /// A tile's column and row among the tiles.
    fn place(&self, tile: TileId) -> Point {
        let row = self.row_starts.partition_point(|&first| first <= tile) - 1;
        [tile - self.row_starts[row], row as u32]
    }

    fn tile_at(&self, [column, row]: Point) -> Option<TileId> {
        let (tile, end) = (self.row_starts[row as usize] + column, *self.row_starts.get(row as usize + 1)?);
        (tile < end).then_some(tile)
    }

    /// The columns and rows of blocks that the tile at a place covers, though the city may end sooner.
    fn extent(&self, place: Point) -> [Range<u32>; 2] {
        [0, 1].map(|axis| {
            let end = (place[axis] << self.side_bits[axis]) + self.first[axis];
            end.saturating_sub(1 << self.side_bits[axis])..end
        })
    }

    fn points(&self, [columns, rows]: [Range<u32>; 2]) -> impl Iterator<Item = Point> {
        columns.flat_map(move |x| rows.clone().map(move |y| [x, y])).filter(|&at| self.lattice.contains(at))
    }

    fn count_points(&self, extent: [Range<u32>; 2]) -> u32 {
        let is_whole = self.lattice.contains([extent[0].end - 1, extent[1].end - 1]);
        (if is_whole { extent[0].len() * extent[1].len() } else { self.points(extent).count() }) as u32
    }

    /// With the next tile to the east or the north.
    fn border(&self, tile: TileId, axis: usize) -> Option<Border> {
        let mut place = self.place(tile);
        place[axis] += 1;
        let (next, mut edge) = (self.tile_at(place)?, self.extent(place));
        edge[axis].end = edge[axis].start + 1;
        let traffic = self
            .points(edge)
            .map(|at| if is_freeway(at[1 - axis]) { STREETS_IN_A_FREEWAY } else { 1.0 })
            .sum();
        Some(Border { tiles: [tile, next], least_delay: least_delay_between_quads_ms(), traffic })
    }
}

/// Arterials lie at multiples of a district's side, and freeways at multiples of a tile's. So the quietest border is the one
/// inside a district that is nearest the middle, if tiles are large enough to have a choice.
fn quietest_start(side: u32) -> u32 {
    let starts = (1..side).step_by(2);
    starts.min_by_key(|start| ((start - 1) % district::SIDE == 0, start.abs_diff(side / 2))).unwrap_or(1)
}

impl Tiling for CityTiles {
    #[inline(always)]
    fn tile_of(&self, lp: LpId) -> TileId {
        let point = self.lattice.point(lp);
        let along = |axis: usize| {
            (point[axis] + (1 << self.side_bits[axis]) - self.first[axis]) >> self.side_bits[axis]
        };
        self.row_starts[along(1) as usize] + along(0)
    }

    fn lps_of(&self, tile: TileId) -> Vec<LpId> {
        self.points(self.extent(self.place(tile))).map(|point| self.lattice.number(point)).collect()
    }

    fn is_black(&self, tile: TileId) -> Option<bool> {
        Some(self.place(tile).into_iter().sum::<u32>() % 2 == 1)
    }

    /// Positions are in blocks, without the jitter of the streets, so that tiles line up in rows and columns.
    fn geometry(&self) -> TileGeometry {
        let extents = || (0..self.count()).map(|tile| self.extent(self.place(tile)));
        let borders = |tile| [0, 1].into_iter().filter_map(move |axis| self.border(tile, axis));
        TileGeometry {
            sizes: extents().map(|extent| self.count_points(extent)).collect(),
            positions: Some(extents().map(|extent| extent.map(|blocks| blocks.end as f32)).collect()),
            borders: (0..self.count()).flat_map(borders).collect(),
        }
    }
}
