//! A set of LPs, such as a tile's, in which each has an index from 0.

use std::ops::Range;
use std::sync::Arc;

use crate::{LpId, Prefetcher};

const VACANT: u32 = u32::MAX;

/// Some LPs. Clones share their memory, so a tile's constants can keep one to look up their own arrays.
#[derive(Clone)]
pub struct LpSet {
    by_index: Arc<[LpId]>,
    lookup: Lookup,
}

#[derive(Clone)]
enum Lookup {
    /// The index is `(lp - first) & mask`, and finding it reads no memory. That suits a range, and `2^n` LPs
    /// that differ in their lowest `n` bits.
    Arithmetic { first: LpId, mask: u32 },
    /// An open hash table of indices, at most a quarter full.
    Hashed(Arc<[u32]>),
}

impl LpSet {
    /// The LPs must differ from each other. Their order does not matter.
    pub fn new(mut lps: Vec<LpId>) -> Self {
        lps.sort_unstable();
        let (first, count) = (lps.first().copied().unwrap_or(0), lps.len() as u32);
        if lps.last().is_none_or(|&last| last - first == count - 1) {
            return (first..first + count).into();
        }
        if count.is_power_of_two() {
            let mut by_index = vec![VACANT; lps.len()];
            lps.iter().for_each(|&lp| by_index[(lp & (count - 1)) as usize] = lp);
            if !by_index.contains(&VACANT) {
                let lookup = Lookup::Arithmetic { first: 0, mask: count - 1 };
                return Self { by_index: by_index.into(), lookup };
            }
        }
        let mut table = vec![VACANT; (4 * lps.len()).next_power_of_two()];
        for (&lp, index) in lps.iter().zip(0..) {
            let vacancy = probes(lp, table.len()).find(|&slot| table[slot] == VACANT);
            table[vacancy.expect("the table is never full")] = index;
        }
        Self { by_index: lps.into(), lookup: Lookup::Hashed(table.into()) }
    }

    pub fn len(&self) -> usize {
        self.by_index.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_index.is_empty()
    }

    /// In the order of their indices, which need not be that of their numbers.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = LpId> + use<> {
        let lps = self.by_index.clone();
        (0..lps.len()).map(move |index| lps[index])
    }

    /// The shortest range that holds them all.
    pub fn span(&self) -> Range<LpId> {
        self.iter().min().unwrap_or(0)..self.iter().max().map_or(0, |last| last + 1)
    }

    /// The index of an LP that is known to be in the set. For any other the answer means nothing.
    #[inline(always)]
    pub fn index(&self, lp: LpId) -> usize {
        match &self.lookup {
            Lookup::Arithmetic { first, mask } => (lp.wrapping_sub(*first) & mask) as usize,
            Lookup::Hashed(table) => search(table, &self.by_index, lp),
        }
    }

    /// Asks for what [`LpSet::find`] reads.
    pub fn prefetch(&self, lines: &mut Prefetcher) {
        lines.add_all(&self.by_index);
    }

    /// The index of an LP, if it is in the set.
    #[inline]
    pub fn find(&self, lp: LpId) -> Option<usize> {
        Some(self.index(lp)).filter(|&index| self.by_index.get(index) == Some(&lp))
    }

    #[inline]
    pub fn contains(&self, lp: LpId) -> bool {
        self.find(lp).is_some()
    }
}

#[inline(never)]
fn search(table: &[u32], by_index: &[LpId], lp: LpId) -> usize {
    let mut indices = probes(lp, table.len()).map(|slot| table[slot] as usize);
    indices.find(|&index| by_index.get(index).is_none_or(|&there| there == lp)).unwrap_or(usize::MAX)
}

#[inline]
fn probes(lp: LpId, slots: usize) -> impl Iterator<Item = usize> {
    let first = (u64::from(lp.wrapping_mul(0x9e37_79b9)) * slots as u64) >> 32;
    (first as usize..).map(move |slot| slot & (slots - 1))
}

impl From<Range<LpId>> for LpSet {
    fn from(range: Range<LpId>) -> Self {
        Self { lookup: Lookup::Arithmetic { first: range.start, mask: u32::MAX }, by_index: range.collect() }
    }
}

impl Default for LpSet {
    fn default() -> Self {
        (0..0).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix;

    #[test]
    fn every_kind_of_set_finds_its_own_and_no_others() {
        let square = (0..64).map(|at| 9 + at % 8 + 40 * (at / 8)).collect();
        let scattered = (0..1000).filter(|&lp| mix(lp.into()).is_multiple_of(7)).collect();
        for lps in [vec![], vec![5], (37..101).collect(), square, vec![0, 8, 16, 24], scattered] {
            let set = LpSet::new(lps.clone());
            assert_eq!(set.len(), lps.len());
            assert!(set.iter().enumerate().all(|(index, lp)| set.index(lp) == index));
            assert!((0..1100).chain([u32::MAX]).all(|lp| set.contains(lp) == lps.contains(&lp)));
        }
    }
}
