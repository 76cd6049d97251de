//! Sorted rows in small packed blocks, whose first and last keys say where to send them.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::order::stable_selection;
use crate::packing::{pack, unpack};
use crate::{Key, RowsError};

pub const MOST_ROWS_IN_A_BLOCK: usize = 256;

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

/// Sorts whole rows of `width` words stably by key, and packs them.
pub fn encode_blocks(width: usize, rows: &[u64]) -> Vec<Block> {
    assert!(
        width >= 2 && rows.len().is_multiple_of(width),
        "rows are whole, and begin with a time and an LP"
    );
    let row = |position: u32| &rows[position as usize * width..][..width];
    let key = |row: &[u64]| Key::of_words(row[0], row[1]);
    let mut columns = vec![Vec::new(); width];
    let encode = |positions: &[u32]| {
        columns.iter_mut().for_each(|column| column.resize(positions.len(), 0));
        for (index, &position) in positions.iter().enumerate() {
            columns.iter_mut().zip(row(position)).for_each(|(column, &value)| column[index] = value);
        }
        Block::pack(&mut columns, 0..positions.len())
    };
    let order = stable_selection(rows.chunks_exact(width).map(key), 0..rows.len() / width);
    order.chunks(MOST_ROWS_IN_A_BLOCK).map(encode).collect()
}

/// Packs columns that are already in order, and uses them as scratch space.
pub(crate) fn pack_columns(columns: &mut [Vec<u64>]) -> impl Iterator<Item = Block> {
    let rows = columns[0].len();
    let starts = (0..rows).step_by(MOST_ROWS_IN_A_BLOCK);
    starts.map(move |start| Block::pack(columns, start..rows.min(start + MOST_ROWS_IN_A_BLOCK)))
}

impl Block {
    fn pack(columns: &mut [Vec<u64>], rows: Range<usize>) -> Self {
        let key = |row: usize| Key::of_words(columns[0][row], columns[1][row]);
        let span = BlockSpan { first: key(rows.start), last: key(rows.end - 1), rows: rows.len() as u32 };
        let mut bytes = Vec::with_capacity(8 * rows.len());
        columns.iter_mut().for_each(|column| pack(&mut column[rows.clone()], &mut bytes));
        Self { span, bytes: bytes.into_boxed_slice().into() }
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
            column.resize(before + rows, 0);
            unpack(&mut bytes, &mut column[before..]).ok_or(RowsError::DamagedBlock)?;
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
