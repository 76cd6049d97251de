//! Sorted rows in small packed blocks, whose first and last keys say where to send them.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::order::stable_selection;
use crate::packing::{pack, unpack};
use crate::part_sizes::most_rows;
use crate::{Key, RowsError};

pub const MOST_ROWS_IN_A_BLOCK: usize = 256;
/// Any fewer, and the columns' headers would outweigh their values.
const FEWEST_ROWS_IN_A_BLOCK: usize = 64;
const BLOCKS_IN_A_PART: usize = 2048;

/// Rows in order. Rows with equal keys may run on into the next block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub span: BlockSpan,
    pub bytes: Bytes,
}

/// All that need be known of a block to plan parts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockSpan {
    pub first: Key,
    pub last: Key,
    pub rows: u32,
}

impl AsRef<BlockSpan> for Block {
    fn as_ref(&self) -> &BlockSpan {
        &self.span
    }
}

impl AsRef<Self> for BlockSpan {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Sorts whole rows of `width` words stably by key, and packs them.
pub fn encode_blocks(width: usize, rows: &[u64]) -> Vec<Block> {
    assert!(
        width >= 2 && rows.len().is_multiple_of(width),
        "rows are whole, and begin with a time and an LP"
    );
    let key = |row: &[u64]| Key::of_words(row[0], row[1]);
    let (mut columns, mut buffer) = (vec![Vec::new(); width], Vec::new());
    let encode = |positions: &[u32]| {
        for (field, column) in columns.iter_mut().enumerate() {
            column.clear();
            column.extend(positions.iter().map(|&position| rows[position as usize * width + field]));
        }
        Block::pack(&columns, 0..positions.len(), &mut buffer)
    };
    let order = stable_selection(rows.chunks_exact(width).map(key), 0..rows.len() / width);
    order.chunks(rows_in_a_block(width)).map(encode).collect()
}

/// Packs columns that are already in order.
pub(crate) fn pack_columns(columns: &[Vec<u64>]) -> impl Iterator<Item = Block> {
    let (rows, mut buffer) = (columns[0].len(), Vec::new());
    let starts = (0..rows).step_by(MOST_ROWS_IN_A_BLOCK);
    starts.map(move |start| Block::pack(columns, start..rows.min(start + MOST_ROWS_IN_A_BLOCK), &mut buffer))
}

/// A block that straddles the end of a part is sent to both makers, so smaller parts need smaller blocks.
fn rows_in_a_block(width: usize) -> usize {
    (most_rows(width) as usize / BLOCKS_IN_A_PART).clamp(FEWEST_ROWS_IN_A_BLOCK, MOST_ROWS_IN_A_BLOCK)
}

impl Block {
    fn pack(columns: &[Vec<u64>], rows: Range<usize>, buffer: &mut Vec<u8>) -> Self {
        let key = |row: usize| Key::of_words(columns[0][row], columns[1][row]);
        let span = BlockSpan { first: key(rows.start), last: key(rows.end - 1), rows: rows.len() as u32 };
        buffer.clear();
        columns.iter().for_each(|column| pack(&column[rows.clone()], buffer));
        Self { span, bytes: Bytes::copy_from_slice(buffer) }
    }

    /// Appends its rows that lie in the range to the columns, and says how many lay before it.
    pub(crate) fn decode(
        &self,
        keys: &RangeInclusive<Key>,
        columns: &mut [Vec<u64>],
    ) -> Result<usize, RowsError> {
        let (mut bytes, rows, before) = (&self.bytes[..], self.span.rows as usize, columns[0].len());
        if !(1..=MOST_ROWS_IN_A_BLOCK).contains(&rows) {
            return Err(RowsError::DamagedBlock);
        }
        for column in columns.iter_mut() {
            unpack(&mut bytes, rows, column).ok_or(RowsError::DamagedBlock)?;
        }
        let key = |row: usize| Key::of_words(columns[0][before + row], columns[1][before + row]);
        if !bytes.is_empty() || key(0) != self.span.first || key(rows - 1) != self.span.last {
            return Err(RowsError::DamagedBlock);
        }
        let start = (0..rows).take_while(|&row| key(row) < *keys.start()).count();
        let end = rows - (start..rows).rev().take_while(|&row| key(row) > *keys.end()).count();
        for column in columns {
            column.truncate(before + end);
            column.drain(before..before + start);
        }
        Ok(start)
    }
}
