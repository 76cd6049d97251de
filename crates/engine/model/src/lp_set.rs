//! A set of LPs, such as a tile's, in which each has an index from 0.

use std::ops::Range;
use std::sync::Arc;

use crate::{LpId, Prefetcher};

const VACANT: u32 = u32::MAX;
const PAGE_LPS: usize = 64;
/// Pages are used unless they would take more than a hash table may.
const MOST_BYTES_FOR_AN_LP: usize = 32;

/// Some LPs. Clones share their memory, so a tile's constants can keep one to look up their own arrays.
#[derive(Clone)]
pub struct LpSet {
    by_index: Arc<[LpId]>,
    lookup: Lookup,
}

#[derive(Clone)]
enum Lookup {
    /// The LPs follow each other.
    Range { first: LpId },
    /// They lie in a few runs. Each page of numbers from `first` on has a list of indices, and the empty ones share one.
    Paged { first: LpId, pages: Arc<[u16]>, indices: Arc<[[u16; PAGE_LPS]]> },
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
        if let Some(lookup) = paged(&lps) {
            return Self { by_index: lps.into(), lookup };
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

    /// The memory that it and its clones have allocated together.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.by_index)
            + match &self.lookup {
                Lookup::Range { .. } => 0,
                Lookup::Paged { pages, indices, .. } => size_of_val(&**pages) + size_of_val(&**indices),
                Lookup::Hashed(table) => size_of_val(&**table),
            }
    }

    /// In the order of their indices, which is that of their numbers.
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
        self.find(lp).unwrap_or(usize::MAX)
    }

    /// Asks for what [`LpSet::find`] reads.
    pub fn prefetch(&self, lines: &mut Prefetcher) {
        match &self.lookup {
            Lookup::Range { .. } => {}
            Lookup::Paged { pages, indices, .. } => {
                lines.add_all(pages);
                lines.add_all(indices);
            }
            Lookup::Hashed(table) => [table, &self.by_index].into_iter().for_each(|list| lines.add_all(list)),
        }
    }

    /// The index of an LP, if it is in the set.
    #[inline(always)]
    pub fn find(&self, lp: LpId) -> Option<usize> {
        match &self.lookup {
            Lookup::Range { .. } => self.range_finder()?(lp),
            Lookup::Paged { .. } => self.paged_finder()?(lp),
            Lookup::Hashed(table) => search(table, &self.by_index, lp),
        }
    }

    /// For engines: [`LpSet::find`] for a loop, if the LPs follow each other.
    #[inline(always)]
    pub fn range_finder(&self) -> Option<impl Fn(LpId) -> Option<usize>> {
        let (&Lookup::Range { first }, count) = (&self.lookup, self.len()) else { return None };
        Some(move |lp: LpId| Some(lp.wrapping_sub(first) as usize).filter(|&index| index < count))
    }

    /// The same, if they lie in a few runs.
    #[inline(always)]
    pub fn paged_finder(&self) -> Option<impl Fn(LpId) -> Option<usize>> {
        let Lookup::Paged { first, pages, indices } = &self.lookup else { return None };
        let (first, pages, indices) = (*first, &**pages, &**indices);
        Some(move |lp: LpId| {
            let offset = lp.wrapping_sub(first) as usize;
            let index = indices.get(usize::from(*pages.get(offset / PAGE_LPS)?))?[offset % PAGE_LPS];
            (index != u16::MAX).then_some(index.into())
        })
    }

    #[inline]
    pub fn contains(&self, lp: LpId) -> bool {
        self.find(lp).is_some()
    }
}

/// The LPs are sorted, and there is one at least.
fn paged(lps: &[LpId]) -> Option<Lookup> {
    let (first, page_of) = (lps[0], |lp: &LpId| (lp - lps[0]) as usize / PAGE_LPS);
    let (runs, page_count) =
        (|| lps.chunk_by(|one, other| page_of(one) == page_of(other)), page_of(lps.last()?) + 1);
    let bytes = (page_count + runs().count() * PAGE_LPS) * size_of::<u16>();
    if lps.len() >= u16::MAX.into() || bytes > (MOST_BYTES_FOR_AN_LP * lps.len()).max(1024) {
        return None;
    }
    let (mut pages, mut indices, mut next) = (vec![0; page_count], vec![[u16::MAX; PAGE_LPS]], 0..);
    for run in runs() {
        let mut page = [u16::MAX; PAGE_LPS];
        run.iter().zip(&mut next).for_each(|(lp, index)| page[(lp - first) as usize % PAGE_LPS] = index);
        pages[page_of(&run[0])] = indices.len() as u16;
        indices.push(page);
    }
    Some(Lookup::Paged { first, pages: pages.into(), indices: indices.into() })
}

#[inline]
fn search(table: &[u32], by_index: &[LpId], lp: LpId) -> Option<usize> {
    let mut indices = probes(lp, table.len()).map(|slot| table[slot] as usize);
    indices
        .find(|&index| by_index.get(index).is_none_or(|&there| there == lp))
        .filter(|&index| index < by_index.len())
}

#[inline]
fn probes(lp: LpId, slots: usize) -> impl Iterator<Item = usize> {
    let first = (u64::from(lp.wrapping_mul(0x9e37_79b9)) * slots as u64) >> 32;
    (first as usize..).map(move |slot| slot & (slots - 1))
}

impl From<Range<LpId>> for LpSet {
    fn from(range: Range<LpId>) -> Self {
        Self { lookup: Lookup::Range { first: range.start }, by_index: range.collect() }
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
        let far_apart = (0..100).map(|at| at * 500).collect();
        for lps in [vec![], vec![5], (37..101).collect(), square, vec![0, 8, 16, 24], scattered, far_apart] {
            let set = LpSet::new(lps.clone());
            assert_eq!(set.len(), lps.len());
            assert!(set.iter().enumerate().all(|(index, lp)| set.index(lp) == index));
            assert!((0..1100).chain([u32::MAX]).all(|lp| set.contains(lp) == lps.contains(&lp)));
        }
    }
}
