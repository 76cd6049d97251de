//! Sorted rows in small packed blocks, whose first and last keys say where to send them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_model::prefetch;

use crate::order::Keys;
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
    encode_lists(width, &[rows])
}

/// The same for the rows of several lists, as if those were joined.
pub fn encode_lists(width: usize, lists: &[&[u64]]) -> Vec<Block> {
    const STRETCH: usize = 64;
    assert!(
        width >= 2 && lists.iter().all(|rows| rows.len().is_multiple_of(width)),
        "rows are whole, and begin with a time and an LP"
    );
    let stretches = Vec::from_iter(lists.iter().flat_map(|rows| rows.chunks(STRETCH * width)));
    assert!(u32::try_from(stretches.len() * STRETCH).is_ok(), "under 2^32 rows are sorted at once");
    let mut keys = Keys::with_capacity(lists.iter().map(|rows| rows.len() / width).sum());
    for (number, stretch) in stretches.iter().enumerate() {
        for (row, position) in stretch.chunks_exact(width).zip(number * STRETCH..) {
            keys.push(row[0], row[1], position as u32);
        }
    }
    let (mut rows, mut columns, mut buffer) = (Vec::new(), vec![Vec::new(); width], Vec::new());
    let encode = |positions: &[u32]| {
        rows.clear();
        rows.extend(positions.iter().map(|&position| {
            let row = &stretches[position as usize / STRETCH][position as usize % STRETCH * width..][..width];
            [0, width - 1].into_iter().for_each(|field| prefetch(&raw const row[field]));
            row
        }));
        for (field, column) in columns.iter_mut().enumerate() {
            column.clear();
            column.extend(rows.iter().map(|row| row[field]));
        }
        Block::pack(&columns, &mut buffer)
    };
    keys.sort().chunks(rows_in_a_block(width)).map(encode).collect()
}

/// A block that straddles the end of a part is sent to both makers, so smaller parts need smaller blocks.
fn rows_in_a_block(width: usize) -> usize {
    (most_rows(width) as usize / BLOCKS_IN_A_PART).clamp(FEWEST_ROWS_IN_A_BLOCK, MOST_ROWS_IN_A_BLOCK)
}

impl Block {
    /// Takes columns that are already in order.
    pub(crate) fn pack(columns: &[Vec<u64>], buffer: &mut Vec<u8>) -> Self {
        let (rows, key) = (columns[0].len(), |row: usize| Key::of_words(columns[0][row], columns[1][row]));
        let span = BlockSpan { first: key(0), last: key(rows - 1), rows: rows as u32 };
        buffer.clear();
        columns.iter().for_each(|column| pack(column, buffer));
        Self { span, bytes: Bytes::copy_from_slice(buffer) }
    }

    pub(crate) fn rows(&self) -> Result<usize, RowsError> {
        let rows = Some(self.span.rows as usize).filter(|rows| (1..=MOST_ROWS_IN_A_BLOCK).contains(rows));
        rows.ok_or(RowsError::DamagedBlock)
    }

    /// Fills the start of each column.
    pub(crate) fn decode<'a>(&self, columns: impl Iterator<Item = &'a mut [u64]>) -> Result<(), RowsError> {
        self.decode_first(columns)?.is_empty().then_some(()).ok_or(RowsError::DamagedBlock)
    }

    /// The same for some of them, and gives the bytes of the rest.
    pub(crate) fn decode_first<'a>(
        &self,
        columns: impl Iterator<Item = &'a mut [u64]>,
    ) -> Result<&[u8], RowsError> {
        let (mut bytes, rows, BlockSpan { first, last, .. }) = (&self.bytes[..], self.rows()?, self.span);
        let mut ends = [[first.time, last.time], [first.lp.into(), last.lp.into()]].into_iter();
        for column in columns {
            unpack(&mut bytes, &mut column[..rows]).ok_or(RowsError::DamagedBlock)?;
            if ends.next().is_some_and(|ends| ends != [column[0], column[rows - 1]]) {
                return Err(RowsError::DamagedBlock);
            }
        }
        Ok(bytes)
    }
}
