//! Which machines to leave out when some cannot reach others. This is a pure function of the cuts and of what each holds.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::{EpochId, PieceId};
use tidewarp_model::hash::mix;

use super::Needs;

/// The best choice is hard to find, so it takes the best of this many that are made greedily.
const TRIES: u64 = 16;

/// For each machine, those that it is cut off from. Machines are named by their positions.
#[derive(Clone, Default)]
pub struct Cuts(BTreeMap<usize, BTreeSet<usize>>);

impl Cuts {
    pub fn add(&mut self, one: usize, other: usize) {
        self.0.entry(one).or_default().insert(other);
        self.0.entry(other).or_default().insert(one);
    }

    /// It keeps machines enough for the copies, then as many pieces as it can, and then as many machines. It never leaves
    /// out the coordinator's, which all must reach. Ties fall differently in each epoch.
    pub fn to_leave_out(
        &self,
        holdings: &[&[PieceId]],
        coordinator: Option<usize>,
        needs: Needs,
        epoch: EpochId,
    ) -> BTreeSet<usize> {
        if self.0.is_empty() {
            return BTreeSet::new();
        }
        let seed = mix(epoch.number.into());
        // A piece with one holder is most often left over from a checkpoint that was never saved, but not always.
        let least_holders = if needs.their_pieces && seed.is_multiple_of(2) { 1 } else { 2 };
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for (machine, pieces) in holdings.iter().enumerate() {
            pieces.iter().for_each(|piece| _ = holders.entry(piece).or_default().insert(machine));
        }
        let is_at_risk =
            |it: &BTreeSet<usize>| it.len() >= least_holders && it.iter().all(|it| self.0.contains_key(it));
        let groups: BTreeSet<_> = holders.into_values().filter(is_at_risk).collect();

        let careful = (1..TRIES).map(|number| self.clone().resolve(&groups, coordinator, mix(seed ^ number)));
        let choices = [self.clone().resolve(&BTreeSet::new(), coordinator, seed)].into_iter().chain(careful);
        let cost = |out: &BTreeSet<usize>| {
            let lost = groups.iter().filter(|group| group.is_subset(out)).count();
            (holdings.len() - out.len() < needs.copies, lost, out.len())
        };
        choices.min_by_key(cost).expect("there is a first try")
    }

    /// Takes out the machine with the most cuts, until none is left, but spares the last of any of these groups.
    fn resolve(
        mut self,
        groups: &BTreeSet<BTreeSet<usize>>,
        coordinator: Option<usize>,
        seed: u64,
    ) -> BTreeSet<usize> {
        let mut out = BTreeSet::new();
        loop {
            let last_of = |group: &BTreeSet<usize>| {
                let mut left = group.difference(&out);
                left.next().filter(|_| left.next().is_none()).copied()
            };
            let needed: BTreeSet<_> = groups.iter().filter_map(last_of).collect();
            let cut = self
                .0
                .iter()
                .filter(|&(&machine, others)| !others.is_empty() && Some(machine) != coordinator);
            let worst = cut.max_by_key(|&(machine, others)| {
                (!needed.contains(machine), others.len(), mix(seed ^ *machine as u64))
            });
            let Some((&worst, _)) = worst else { return out };
            for other in self.0.remove(&worst).unwrap_or_default() {
                self.0.entry(other).and_modify(|others| _ = others.remove(&worst));
            }
            out.insert(worst);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::PieceKind;
    use tidewarp_fixtures::{HISTORY, epoch};

    use super::*;

    /// Machines n and n + 4 keep each other's pieces.
    fn left_out(pairs: &[(usize, usize)], epoch_number: u32) -> BTreeSet<usize> {
        let pieces =
            Vec::from_iter((0..8).map(|machine| [PieceId::of(HISTORY, PieceKind::Part, &[machine % 4])]));
        let mut cuts = Cuts::default();
        pairs.iter().for_each(|&(one, other)| cuts.add(one, other));
        let needs = Needs { least_members: 2, copies: 2, most_working: usize::MAX, their_pieces: false };
        cuts.to_leave_out(
            &Vec::from_iter(pieces.iter().map(|it| &it[..])),
            Some(0),
            needs,
            epoch(epoch_number),
        )
    }

    #[test]
    fn one_holder_of_each_piece_stays_if_it_can() {
        for epoch in 1..50 {
            let out = left_out(&[(1, 2), (1, 3), (5, 4), (5, 6)], epoch);
            assert!(out == [1, 4, 6].into() || out == [2, 3, 5].into(), "{out:?}");
            assert_eq!(left_out(&[(1, 2), (1, 3), (1, 0)], epoch), [1].into());
        }
    }
}
