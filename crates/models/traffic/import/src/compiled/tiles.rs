//! The tiles that are stored in the compiled form.

use std::collections::BTreeMap;

use tidewarp_model::{Border, LpId, TileGeometry, TileId, Tiling};

use super::{Compiled, Section};

impl Compiled {
    pub fn tiles(&self) -> u32 {
        self.tile_of(self.member(self.intersections() - 1)) + 1
    }

    fn member(&self, place: u32) -> LpId {
        self.record(Section::TileMembers, place)
    }

    /// Whether every intersection is listed once, by tile, and no tile is empty.
    pub(super) fn has_whole_tiles(&self) -> bool {
        let lps = self.intersections();
        let follows = |place: u32| {
            let (before, lp) = (self.member(place - 1), self.member(place));
            let step = self.tile_of(lp).wrapping_sub(self.tile_of(before));
            step == 1 || (step == 0 && before < lp)
        };
        self.count::<LpId>(Section::TileMembers) == lps as usize
            && (0..lps).all(|place| self.member(place) < lps)
            && self.tile_of(self.member(0)) == 0
            && (1..lps).all(follows)
    }
}

impl Tiling for Compiled {
    #[inline]
    fn tile_of(&self, lp: LpId) -> TileId {
        self.intersection(lp).tile
    }

    fn lps_of(&self, tile: TileId) -> Vec<LpId> {
        let (places, _) = self.section(Section::TileMembers).as_chunks();
        let first = places.partition_point(|&bytes| self.tile_of(LpId::from_ne_bytes(bytes)) < tile);
        let members = (first as u32..self.intersections()).map(|place| self.member(place));
        members.take_while(|&lp| self.tile_of(lp) == tile).collect()
    }

    /// A link's traffic is taken to follow its capacity.
    fn geometry(&self) -> TileGeometry {
        let (mut sizes, mut centres) =
            (vec![0; self.tiles() as usize], vec![[0.0; 2]; self.tiles() as usize]);
        for lp in 0..self.intersections() {
            let (tile, location) = (self.tile_of(lp) as usize, self.location(lp));
            sizes[tile] += 1;
            for (mean, along) in centres[tile].iter_mut().zip(location) {
                *mean += (along as f32 - *mean) / sizes[tile] as f32;
            }
        }
        let mut borders = BTreeMap::new();
        for link in (0..self.links()).map(|link| self.link(link)) {
            let [from, to] = [link.from, link.to].map(|lp| self.tile_of(lp));
            if from != to {
                let (tiles, least_delay) = ([from.min(to), from.max(to)], link.least_delay_ms().into());
                let border = borders.entry(tiles).or_insert(Border { tiles, least_delay, traffic: 0.0 });
                border.least_delay = border.least_delay.min(least_delay);
                border.traffic += link.capacity.max(0.0);
            }
        }
        TileGeometry { sizes, positions: Some(centres), borders: borders.into_values().collect() }
    }
}
