//! Finds the rows at given positions in the merged order of many workers' blocks, without opening any block.
//!
//! The blocks' first and last keys bound how many rows can lie before any key. That gives a range of keys which
//! surely holds the wanted rows, and whoever opens the blocks in that range can count off exactly those.
//!
//! One key may fill any number of blocks. Those all lie in one run, in order, so they are told apart by counting them.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Block, BlockSpan, Key};

/// Consecutive rows, as found among the blocks that overlap `keys`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub keys: RangeInclusive<Key>,
    /// Of the blocks that hold nothing but the first key, the first that is needed, and likewise the last for the last key.
    pub repeats: (u32, u32),
    /// How many rows of those blocks come before it.
    pub skip: u32,
    pub rows: u32,
}

/// A key, and a place among the blocks that hold it. Those that hold nothing else count from 1.
type Place = (Key, u32);

/// The places of each block's first and last rows, and how many it has.
fn places<'a>(spans: impl Iterator<Item = &'a BlockSpan>) -> impl Iterator<Item = (Place, Place, u32)> {
    spans.scan((Key::MIN, 0), |previous: &mut Place, &BlockSpan { first, last, rows }| {
        let repeat = 1 + if previous.0 == first { previous.1 } else { 0 };
        *previous = (last, if first == last { repeat } else { 0 });
        Some(((first, if first == last { repeat } else { u32::MAX }), *previous, rows))
    })
}

/// What is known of one table's rows from the spans of all their blocks.
pub struct BlockIndex {
    firsts: RunningTotals,
    lasts: RunningTotals,
}

impl BlockIndex {
    /// Each run's spans must lie together, and in order.
    pub fn new<'a>(spans: impl Iterator<Item = &'a BlockSpan> + Clone) -> Self {
        Self {
            firsts: RunningTotals::new(places(spans.clone()).map(|(first, _, rows)| (first, rows))),
            lasts: RunningTotals::new(places(spans).map(|(_, last, rows)| (last, rows))),
        }
    }

    pub fn rows(&self) -> u64 {
        self.lasts.before(self.lasts.0.len())
    }

    pub fn slice(&self, positions: Range<u64>) -> Slice {
        if positions.is_empty() {
            return Slice::EMPTY;
        }
        // No row is earlier than its block's first key, or later than its last.
        let (low, high) = (self.firsts.place_at(positions.start), self.lasts.place_at(positions.end - 1));
        let passed_over = self.lasts.before(self.lasts.0.partition_point(|&(last, _)| last < low));
        let (skip, rows) = (positions.start.saturating_sub(passed_over), positions.end - positions.start);
        Slice { keys: low.0..=high.0, repeats: (low.1, high.1), skip: skip as u32, rows: rows as u32 }
    }
}

/// A place in each block, in order, with the rows of that block and all before it.
struct RunningTotals(Vec<(Place, u64)>);

impl RunningTotals {
    fn new(blocks: impl Iterator<Item = (Place, u32)>) -> Self {
        let mut totals: Vec<_> = blocks.map(|(key, rows)| (key, u64::from(rows))).collect();
        totals.sort_by_key(|&(key, _)| key);
        (1..totals.len()).for_each(|block| totals[block].1 += totals[block - 1].1);
        Self(totals)
    }

    fn before(&self, block: usize) -> u64 {
        self.0[..block].last().map_or(0, |&(_, total)| total)
    }

    fn place_at(&self, position: u64) -> Place {
        self.0
            .get(self.0.partition_point(|&(_, total)| total <= position))
            .map_or((Key::MAX, u32::MAX), |&(key, _)| key)
    }
}

impl Slice {
    pub const EMPTY: Self = Self::of_keys(Key::MAX..=Key::MAX, 0, 0);

    /// From all the blocks that overlap the keys.
    pub const fn of_keys(keys: RangeInclusive<Key>, skip: u32, rows: u32) -> Self {
        Self { keys, repeats: (0, u32::MAX), skip, rows }
    }

    /// The same rows, as found among blocks that have already been picked out, alone or in bundles with others.
    pub fn among_its_blocks(&self, sources: &[Vec<Block>]) -> Self {
        let spans = sources.iter().flatten().map(|block| block.span);
        let too_early = spans.filter(|span| span.last < *self.keys.start());
        Self::of_keys(
            self.keys.clone(),
            too_early.fold(self.skip, |skip, span| skip.saturating_sub(span.rows)),
            self.rows,
        )
    }

    /// Those of one worker's blocks that the slice is to be taken from.
    pub fn blocks_of<'a>(&self, source: &'a [Block]) -> &'a [Block] {
        &source[self.places_among(source)]
    }

    /// Where those lie. Their spans are enough to tell.
    pub fn places_among(&self, source: &[impl AsRef<BlockSpan>]) -> Range<usize> {
        let (low, high) = ((*self.keys.start(), self.repeats.0), (*self.keys.end(), self.repeats.1));
        let passed = source.partition_point(|block| block.as_ref().last < low.0);
        let rest = &source[passed..];
        let overlapping = &rest[..rest.partition_point(|block| block.as_ref().first <= high.0)];
        let places = || places(overlapping.iter().map(AsRef::as_ref));
        let start = places().take_while(|&(_, last, _)| last < low).count();
        let end = places().take_while(|&(first, ..)| first <= high).count();
        passed + start.min(end)..passed + end
    }
}
