//! Which LPs share a tile, and how the tiles touch. None of this ever reaches a row or a digest.

use serde::{Deserialize, Serialize};

use crate::{LpId, LpSet, Model, ModelSpec, TileId, Time};

/// A model's own division of its LPs into tiles. Choose it so that no short delay crosses a border: an event
/// that crosses with little delay is nearly always a straggler, and its corrections cross again.
pub trait Tiling {
    /// This is asked for nearly every event, so it should take a few cycles.
    fn tile_of(&self, lp: LpId) -> TileId;

    /// The LPs for which [`Tiling::tile_of`] gives this tile, in any order. There is one at least.
    fn lps_of(&self, tile: TileId) -> Vec<LpId>;

    /// If tiles that touch can be given opposite colours, as on a chessboard, the two colours take turns to run ahead. Far
    /// fewer events then arrive late.
    fn is_black(&self, _tile: TileId) -> Option<bool> {
        None
    }

    /// Only the coordinator asks for this.
    fn geometry(&self) -> TileGeometry;
}

/// What placement knows of a run's tiles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TileGeometry {
    /// The number of LPs in each tile.
    pub sizes: Vec<u32>,
    /// In any units that are equal on both axes.
    pub positions: Option<Vec<[f32; 2]>>,
    /// Each pair of tiles that swap events, once. With none, tiles that lie side by side are taken to, or
    /// without positions those with close numbers.
    pub borders: Vec<Border>,
}

impl TileGeometry {
    pub fn tiles(&self) -> usize {
        self.sizes.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Border {
    pub tiles: [TileId; 2],
    /// Of the events that cross, either way.
    pub least_delay: Time,
    /// In proportion to the events that are likely to cross.
    pub traffic: f32,
}

/// The tiling of a model that has none.
impl Tiling for std::convert::Infallible {
    fn tile_of(&self, _: LpId) -> TileId {
        match *self {}
    }

    fn lps_of(&self, _: TileId) -> Vec<LpId> {
        match *self {}
    }

    fn geometry(&self) -> TileGeometry {
        match *self {}
    }
}

/// A model's tiles: its own if it has a [`Tiling`], and otherwise ranges.
impl ModelSpec {
    pub fn tiles(&self) -> u32 {
        self.own_tiles.unwrap_or(self.lps.div_ceil(1 << self.tile_bits))
    }

    #[inline(always)]
    pub fn tile_of(&self, model: &impl Model, lp: LpId) -> TileId {
        model.tiling().map_or(lp >> self.tile_bits, |tiling| tiling.tile_of(lp))
    }

    pub fn lps_of(&self, model: &impl Model, tile: TileId) -> LpSet {
        model.tiling().map_or_else(|| self.range(tile).into(), |tiling| LpSet::new(tiling.lps_of(tile)))
    }

    pub fn geometry(&self, model: &impl Model) -> TileGeometry {
        let ranges = || (0..self.tiles()).map(|tile| self.range(tile));
        let of_ranges = || TileGeometry {
            sizes: ranges().map(|lps| lps.len() as u32).collect(),
            positions: ranges().map(|lps| model.position(lps)).collect(),
            borders: Vec::new(),
        };
        let geometry = model.tiling().map_or_else(of_ranges, Tiling::geometry);
        assert_eq!(geometry.tiles(), self.tiles() as usize, "`own_tiles` must count the tiling's tiles");
        geometry
    }

    fn range(&self, tile: TileId) -> std::ops::Range<LpId> {
        let first = tile << self.tile_bits;
        first..first.saturating_add(1 << self.tile_bits).min(self.lps)
    }
}
