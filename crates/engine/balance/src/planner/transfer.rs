//! Choosing the tiles that carry some demand from one holder to another.

use std::collections::BinaryHeap;

use super::draft::{Draft, Holder};

/// A tile is worth its demand, less this part for each border of usual weight that its move would add.
const BORDER_DISCOUNT: f64 = 0.5;

pub struct Transfer {
    pub from: Holder,
    pub to: Holder,
    /// The demand to be moved, and the most that may be.
    pub wanted: f64,
    pub most: f64,
}

impl Transfer {
    /// If every tile is too heavy, this moves one all the same, so long as the giver now takes `margin` times as
    /// long as the taker then will.
    pub fn make_or_overshoot(
        &self,
        draft: &mut Draft,
        margin: f64,
        is_allowed: impl Fn(&Draft, usize) -> bool,
    ) -> f64 {
        let most = draft.room(self.to, draft.time(self.from) / margin);
        match self.make(draft, &is_allowed) {
            0.0 if most > self.most => {
                Self { wanted: f64::MIN_POSITIVE, most, ..*self }.make(draft, is_allowed)
            }
            moved => moved,
        }
    }

    /// Gives the demand that was moved. Heavy tiles go first, since fewer need to, and those that leave fewer borders.
    fn make(&self, draft: &mut Draft, is_allowed: impl Fn(&Draft, usize) -> bool) -> f64 {
        let (givers, mut moved) = (draft.workers(self.from), 0.0);
        // A holder keeps some work, by which to show its speed.
        let mut spare = draft.holdings[givers.clone()].iter().map(Vec::len).sum::<usize>().saturating_sub(1);
        let is_candidate = |draft: &Draft, tile: usize| {
            givers.contains(&draft.owner(tile)) && draft.demand[tile] > 0.0 && is_allowed(draft, tile)
        };
        let tiles = draft.holdings[givers.clone()].iter().flatten().copied();
        let mut candidates: BinaryHeap<_> =
            tiles.filter(|&tile| is_candidate(draft, tile)).map(|tile| self.rank(draft, tile)).collect();
        while moved < self.wanted
            && spare > 0
            && let Some((_, tile)) = candidates.pop()
        {
            if moved + draft.demand[tile] <= self.most
                && is_candidate(draft, tile)
                && draft.hand_to(tile, self.to)
            {
                (moved, spare) = (moved + draft.demand[tile], spare - 1);
                let beside = draft.graph.beside(tile).filter(|&other| is_candidate(draft, other));
                candidates.extend(beside.map(|other| self.rank(draft, other)));
            }
        }
        moved
    }

    /// Positive numbers are in the same order as their bits.
    fn rank(&self, draft: &Draft, tile: usize) -> (u64, usize) {
        let [givers, takers] = [self.from, self.to].map(|holder| draft.workers(holder));
        let added = draft.graph.sides(tile).iter().map(|side| match draft.owner(side.tile as usize) {
            owner if givers.contains(&owner) => f64::from(side.weight),
            owner if takers.contains(&owner) => -f64::from(side.weight),
            _ => 0.0,
        });
        ((draft.demand[tile] * (1.0 - BORDER_DISCOUNT).powf(added.sum())).to_bits(), tile)
    }
}
