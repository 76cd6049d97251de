//! What is large in the things that pass through an agent: state, rows and pieces. The agent never holds them whole.

use std::io;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{PORTION_BYTES, Parcel};
use tidewarp_rows::{Block, BlockSpan, Slice};

use crate::repair::{Gift, Repair};
use crate::{Message, ToAgent, ToCoordinator, encode};

/// A part has only a few times as many, so the list of these is no longer than a manifest's list of parts.
pub const MOST_ROWS_IN_A_BUNDLE: u32 = 1 << 16;
const BUNDLES_IN_A_NOTICE: usize = 8192;

/// Lets a process send and receive a value's parcels a portion at a time, apart from the rest of it.
pub trait Cargo {
    /// Their number and order do not depend on what they hold.
    fn parcels(&mut self) -> Vec<&mut Parcel>;
}

impl Cargo for Message {
    fn parcels(&mut self) -> Vec<&mut Parcel> {
        match self {
            Self::ToAgent { body: ToAgent::Keep { bytes, .. } | ToAgent::Spread { bytes, .. }, .. } => {
                vec![bytes]
            }
            Self::ToAgent { body: ToAgent::Tiles(tiles), .. } => {
                tiles.iter_mut().map(|(_, state)| state).collect()
            }
            Self::ToAgent { body: ToAgent::Rows { slices }, .. } => {
                slices.iter_mut().flat_map(|(_, sources)| sources).map(|blocks| &mut blocks.bytes).collect()
            }
            Self::ToCoordinator { body: ToCoordinator::Scenario(_, bytes), .. } => vec![bytes],
            Self::Repair(Repair::Give { gift: Gift::Piece(_, bytes), .. }) => vec![bytes],
            _ => Vec::new(),
        }
    }
}

/// A run of blocks of one table, in order, and from one worker.
///
/// Only bundles of blocks are listed, so that the list can be kept short. A bundle is planned with, and sent, as one block.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Blocks {
    spans: Vec<BlockSpan>,
    lengths: Vec<u32>,
    /// Each block's span, length and bytes.
    pub bytes: Parcel,
}

impl Blocks {
    pub fn spans(&self) -> &[BlockSpan] {
        &self.spans
    }

    /// Adds bundles, and joins each to the one before if they have no more than `most_rows` together.
    pub fn append(&mut self, later: Self, most_rows: u32) {
        later
            .spans
            .into_iter()
            .zip(later.lengths)
            .for_each(|(span, length)| self.list(span, length, most_rows));
        self.bytes.append(later.bytes);
    }

    fn list(&mut self, span: BlockSpan, length: u32, most_rows: u32) {
        match self.spans.last_mut().zip(self.lengths.last_mut()) {
            Some((bundle, total)) if bundle.rows + span.rows <= most_rows => {
                (bundle.last, bundle.rows, *total) = (span.last, bundle.rows + span.rows, *total + length)
            }
            _ => {
                self.spans.push(span);
                self.lengths.push(length);
            }
        }
    }

    /// Takes them into memory. Any that lack some of their bytes will be found damaged.
    pub fn open(self) -> io::Result<Vec<Block>> {
        let (mut rest, mut blocks) = (self.bytes.into_bytes()?, Vec::new());
        while !rest.is_empty() {
            let ((span, length), after): ((_, usize), _) =
                postcard::take_from_bytes(&rest).map_err(io::Error::other)?;
            rest.advance(rest.len() - after.len());
            blocks.push(Block { span, bytes: rest.split_to(rest.len().min(length)) });
        }
        Ok(blocks)
    }
}

impl From<Vec<Block>> for Blocks {
    fn from(blocks: Vec<Block>) -> Self {
        let block_rows = blocks.first().map_or(0, |block| block.span.rows as usize);
        let most_rows =
            (blocks.len().div_ceil(BUNDLES_IN_A_NOTICE) * block_rows).min(MOST_ROWS_IN_A_BUNDLE as usize);
        let (mut run, mut portion) = (Self::default(), Vec::new());
        for Block { span, bytes } in blocks {
            let header = encode(&(span, bytes.len()));
            run.list(span, (header.len() + bytes.len()) as u32, most_rows as u32);
            portion.extend_from_slice(&header);
            portion.extend_from_slice(&bytes);
            if portion.len() >= PORTION_BYTES {
                run.bytes.append(Bytes::copy_from_slice(&portion).into());
                portion.clear();
            }
        }
        portion.shrink_to_fit();
        run.bytes.append(portion.into());
        run
    }
}

/// The rows that a worker has given for the next cut. Rows with the same key all lie in one run.
#[derive(Default)]
pub struct Runs {
    pub by_table: Vec<Vec<Blocks>>,
    bundles: usize,
    bundle_rows: u32,
}

impl Runs {
    /// Makes the bundles longer, if they would be more than `most_bundles`.
    pub fn add(&mut self, by_table: Vec<Blocks>, most_bundles: usize) {
        self.by_table.resize(self.by_table.len().max(by_table.len()), Vec::new());
        for (runs, blocks) in self.by_table.iter_mut().zip(by_table) {
            let Some(BlockSpan { first, .. }) = blocks.spans.first() else { continue };
            let follows = |run: &mut Blocks| run.spans.last().is_some_and(|span| span.last <= *first);
            let mut run = runs.pop_if(follows).unwrap_or_default();
            self.bundles -= run.spans.len();
            run.append(blocks, self.bundle_rows);
            self.bundles += run.spans.len();
            runs.push(run);
        }
        while self.bundles > most_bundles && self.bundle_rows < MOST_ROWS_IN_A_BUNDLE {
            self.bundle_rows = (2 * self.bundle_rows).max(1);
            for run in self.by_table.iter_mut().flatten() {
                let old = std::mem::take(run);
                run.append(old, self.bundle_rows);
            }
            self.bundles = self.by_table.iter().flatten().map(|run| run.spans.len()).sum();
        }
    }
}

/// Shares blocks out among slices.
pub struct Divider<'a> {
    blocks: &'a Blocks,
    /// Where each begins, and where the last ends.
    borders: Vec<usize>,
}

impl<'a> Divider<'a> {
    pub fn new(blocks: &'a Blocks) -> Self {
        let mut borders = vec![0];
        blocks.lengths.iter().for_each(|&length| borders.push(borders[borders.len() - 1] + length as usize));
        Self { blocks, borders }
    }

    /// See [`Slice::blocks_of`].
    pub fn blocks_of(&self, slice: &Slice) -> Blocks {
        let Blocks { spans, lengths, bytes } = self.blocks;
        let wanted = slice.places_among(spans);
        let Some(lengths) = lengths.get(wanted.clone()) else { return Blocks::default() };
        let bytes = bytes.slice(self.borders[wanted.start]..self.borders[wanted.end]);
        Blocks { spans: spans[wanted].into(), lengths: lengths.into(), bytes }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;
    use tidewarp_model::{ColumnKind, Table};
    use tidewarp_rows::{BlockIndex, RowDigest, Tail, encode_blocks};

    use super::*;

    /// Each LP has its rows of one time in several portions, and the LPs come in no order.
    #[test]
    fn any_slice_is_found_among_bundles_however_few_they_must_be() {
        let table = Table::new("rows", &[("count", ColumnKind::U64)]);
        let rows_of =
            |lp: u64| (0..mix(lp) % 9000).map(move |count| [count / (1 + 3000 * (lp % 3)), lp, count]);
        let mut sorted: Vec<_> = (0..12).flat_map(rows_of).collect();
        sorted.sort_by_key(|&[time, lp, _]| (time, lp));
        for most_bundles in [12, 40, 1000] {
            let mut runs = Runs::default();
            for lp in (0..12).map(|turn| turn * 5 % 12) {
                for portion in Vec::from_iter(rows_of(lp)).chunks(1000) {
                    runs.add(vec![encode_blocks(3, portion.as_flattened()).into()], most_bundles);
                }
            }
            let spans = runs.by_table[0].iter().flat_map(Blocks::spans);
            assert!(spans.clone().count() <= most_bundles);
            let index = BlockIndex::new(spans);
            for start in (0..sorted.len()).step_by(777) {
                let wanted = &sorted[start..sorted.len().min(start + 1000)];
                let slice = index.slice(start as u64..(start + wanted.len()) as u64);
                let sent = |run| Divider::new(run).blocks_of(&slice).open().unwrap();
                let (sources, mut tail) =
                    (Vec::from_iter(runs.by_table[0].iter().map(sent)), Tail::default());
                tail.extend(&table, &sources, &slice.among_its_blocks(&sources)).unwrap();
                assert_eq!(tail.digest(), RowDigest::of_rows(3, wanted.as_flattened()));
            }
        }
    }
}
