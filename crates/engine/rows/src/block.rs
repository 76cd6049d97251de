//! Sorted rows in small packed blocks, whose first and last keys say where to send them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::order::stable_order;
use crate::packing::{pack, unpack};
use crate::{Key, RowsError};

pub const MOST_ROWS_IN_A_BLOCK: usize = 512;

/// Rows in order. Rows with equal keys may run on into the next block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub first: Key,
    pub last: Key,
    pub rows: u32,
    pub bytes: Bytes,
}

/// Sorts whole rows of `width` words stably by key, and packs them.
pub fn encode_blocks(width: usize, rows: &[u64]) -> Vec<Block> {
    assert!(
        width >= 2 && rows.len().is_multiple_of(width),
        "rows are whole, and begin with a time and an LP"
    );
    let row = |position: u32| &rows[position as usize * width..][..width];
    let key = |row: &[u64]| Key::of_words(row[0], row[1]);
    let mut columns = vec![[0; MOST_ROWS_IN_A_BLOCK]; width];
    let mut bytes = Vec::new();
    let encode = |positions: &[u32]| {
        for (index, &position) in positions.iter().enumerate() {
            columns.iter_mut().zip(row(position)).for_each(|(column, &value)| column[index] = value);
        }
        bytes.clear();
        columns.iter_mut().for_each(|column| pack(&mut column[..positions.len()], &mut bytes));
        Block {
            first: key(row(positions[0])),
            last: key(row(positions[positions.len() - 1])),
            rows: positions.len() as u32,
            bytes: Bytes::copy_from_slice(&bytes),
        }
    };
    stable_order(rows.chunks_exact(width).map(key)).chunks(MOST_ROWS_IN_A_BLOCK).map(encode).collect()
}

impl Block {
    /// Whether any of its rows could lie in this range.
    pub fn overlaps(&self, keys: &Range<Key>) -> bool {
        self.first < keys.end && self.last >= keys.start
    }

    /// Appends its rows that lie in the range to the columns.
    pub(crate) fn decode(&self, keys: &Range<Key>, columns: &mut [Vec<u64>]) -> Result<(), RowsError> {
        let (mut bytes, rows, before) = (&self.bytes[..], self.rows as usize, columns[0].len());
        if !(1..=MOST_ROWS_IN_A_BLOCK).contains(&rows) {
            return Err(RowsError::DamagedBlock);
        }
        for column in columns.iter_mut() {
            column.resize(before + rows, 0);
            unpack(&mut bytes, &mut column[before..]).ok_or(RowsError::DamagedBlock)?;
        }
        let key = |row: usize| Key::of_words(columns[0][before + row], columns[1][before + row]);
        if !bytes.is_empty() || key(0) != self.first || key(rows - 1) != self.last {
            return Err(RowsError::DamagedBlock);
        }
        let start = (0..rows).take_while(|&row| key(row) < keys.start).count();
        let end = rows - (start..rows).rev().take_while(|&row| key(row) >= keys.end).count();
        for column in columns {
            column.truncate(before + end);
            column.drain(before..before + start);
        }
        Ok(())
    }
}
