//! Which desk hears the proposals that an intersection makes. Districts are compact, so that few desks share a link, and each has about as many proposals.

use std::ops::Range;

use tidewarp_model::{Array, EarlierRun, LpId, LpSet, ModelSpec};

use crate::proposals::Filed;
use crate::roads::{BaseNetwork, Roads};

pub struct Districts {
    /// By tile.
    desks: Array<u32>,
    intersections: u32,
    bits: u32,
}

struct Tile {
    number: u32,
    position: [f32; 2],
    weight: u64,
}

impl Districts {
    pub fn new<N: BaseNetwork>(roads: &Roads<N>, replanning: &EarlierRun, count: u32) -> Self {
        Self::weighed(roads, count, &[replanning], |tiles, bits| {
            for witness in Filed::read_witnesses(replanning).list {
                tiles[(witness.maker >> bits) as usize].weight += 1;
            }
        })
    }

    pub fn of_equal_size<N: BaseNetwork>(roads: &Roads<N>, count: u32) -> Self {
        Self::weighed(roads, count, &[], |tiles, _| tiles.iter_mut().for_each(|tile| tile.weight = 1))
    }

    fn weighed<N: BaseNetwork>(
        roads: &Roads<N>,
        count: u32,
        sources: &[&EarlierRun],
        weigh: impl FnOnce(&mut [Tile], u32),
    ) -> Self {
        let intersections = roads.intersections();
        let bits = ModelSpec::usual_tile_bits(intersections);
        let mut desks = vec![0; intersections.div_ceil(1 << bits) as usize];
        if count == 1 {
            return Self { desks: desks.into(), intersections, bits };
        }
        let desks = roads.shelf.get(&format!("{count} districts"), sources, || {
            let position = |number| roads.tile_position(origins(number, intersections)).unwrap_or_default();
            let tiles =
                (0..desks.len() as u32).map(|number| Tile { number, position: position(number), weight: 0 });
            let mut tiles = Vec::from_iter(tiles);
            weigh(&mut tiles, bits);
            divide(&mut tiles, 0..count, &mut desks);
            desks.into()
        });
        Self { desks, intersections, bits }
    }

    #[inline]
    pub fn of(&self, intersection: LpId) -> u32 {
        self.desks[(intersection >> self.bits) as usize]
    }

    pub fn origins_of(&self, desk: u32) -> LpSet {
        let tiles = (0..).zip(&*self.desks).filter(|(_, own)| **own == desk);
        LpSet::new(tiles.flat_map(|(tile, _)| origins(tile, self.intersections)).collect())
    }
}

fn origins(tile: u32, intersections: u32) -> Range<LpId> {
    let bits = ModelSpec::usual_tile_bits(intersections);
    tile << bits..intersections.min((tile + 1) << bits)
}

/// Cuts them in two across the long way, again and again.
fn divide(tiles: &mut [Tile], desks: Range<u32>, by_tile: &mut [u32]) {
    if desks.len() == 1 || tiles.len() <= 1 {
        return tiles.iter().for_each(|tile| by_tile[tile.number as usize] = desks.start);
    }
    let length = |axis: usize| {
        let along = || tiles.iter().map(|tile| tile.position[axis]);
        along().fold(f32::MIN, f32::max) - along().fold(f32::MAX, f32::min)
    };
    let (axis, middle) = (usize::from(length(1) > length(0)), desks.start.midpoint(desks.end));
    tiles.sort_by(|one, other| {
        one.position[axis].total_cmp(&other.position[axis]).then(one.number.cmp(&other.number))
    });
    let all: u64 = tiles.iter().map(|tile| tile.weight).sum();
    let (share, mut so_far) = (all * u64::from(middle - desks.start) / desks.len() as u64, 0);
    let fits = |tile: &&Tile| {
        so_far += tile.weight;
        so_far - tile.weight / 2 <= share
    };
    let (near, far) = tiles.split_at_mut(tiles.iter().take_while(fits).count());
    divide(near, desks.start..middle, by_tile);
    divide(far, middle..desks.end, by_tile);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_spot_is_shared_evenly_among_compact_districts() {
        let witnesses = |number: u32| if number % 100 < 20 && number / 100 < 20 { 50 } else { 1 };
        let position = |number: u32| [number % 100, number / 100].map(|along| along as f32);
        let tile = |number| Tile { number, position: position(number), weight: witnesses(number) };
        let (mut desks, mut sides) = (vec![0; 10_000], 0);
        divide(&mut Vec::from_iter((0..10_000).map(tile)), 0..37, &mut desks);
        for desk in 0..37 {
            let own = || (0..10_000).filter(|&number| desks[number as usize] == desk);
            assert!((700..900).contains(&own().map(witnesses).sum::<u64>()), "desk {desk}");
            for along in [Vec::from_iter(own().map(|it| it % 100)), Vec::from_iter(own().map(|it| it / 100))]
            {
                sides += along.iter().max().unwrap() - along.iter().min().unwrap() + 1;
            }
        }
        assert!(sides < 37 * 50, "bands across the map would have twice {sides}");
    }
}
