//! Puts the rows of many blocks in order.
//!
//! Only the keys are ever unpacked all at once. A block is opened when its first row is due, and its room is used again after
//! its last, so the values stay in the cache.

use crate::block::MOST_ROWS_IN_A_BLOCK;
use crate::order::Keys;
use crate::{Block, Key, RowsError, Slice};

pub(crate) struct Merge<'a> {
    blocks: Vec<&'a Block>,
    /// Each is a block's number times [`MOST_ROWS_IN_A_BLOCK`], plus a row of it.
    order: std::vec::IntoIter<u32>,
    progress: Vec<Progress>,
    /// The columns of the open blocks.
    values: Vec<Vec<u64>>,
    /// Where blocks lay that are done with, by their number of rows.
    free: Vec<Vec<usize>>,
}

#[derive(Clone, Copy)]
struct Progress {
    /// In `values`, once it is open.
    start: Option<usize>,
    rows_left: usize,
}

impl<'a> Merge<'a> {
    /// All the rows of `earlier`, which are in order, and then the slice. Rows with equal keys keep the order of their source.
    pub fn new(
        width: usize,
        earlier: &'a [Block],
        sources: &'a [Vec<Block>],
        slice: &Slice,
    ) -> Result<Self, RowsError> {
        let mut blocks =
            Vec::from_iter(earlier.iter().chain(sources.iter().flat_map(|it| slice.blocks_of(it))));
        blocks[earlier.len()..].sort_by_key(|block| block.span.first);
        let rows = blocks.iter().map(|block| block.rows()).collect::<Result<Vec<_>, _>>()?;
        u32::try_from(blocks.len() * MOST_ROWS_IN_A_BLOCK).map_err(|_| RowsError::DamagedBlock)?;
        let position = |block: usize, row: usize| (block * MOST_ROWS_IN_A_BLOCK + row) as u32;
        let mut progress = Vec::from_iter(rows.iter().map(|&rows_left| Progress { start: None, rows_left }));

        let mut keys = Keys::with_capacity(rows[earlier.len()..].iter().sum());
        let (mut too_early, [mut times, mut lps]) = (0, [[0; MOST_ROWS_IN_A_BLOCK]; 2]);
        for (number, block) in blocks.iter().enumerate().skip(earlier.len()) {
            block.decode_first([&mut times[..], &mut lps].into_iter())?;
            let (all, key) = (rows[number], |row: usize| Key::of_words(times[row], lps[row]));
            let start = (0..all).take_while(|&row| key(row) < *slice.keys.start()).count();
            let end = all - (start..all).rev().take_while(|&row| key(row) > *slice.keys.end()).count();
            (start..end).for_each(|row| keys.push(times[row], lps[row], position(number, row)));
            (too_early, progress[number].rows_left) = (too_early + start, end - start);
        }
        let start = (slice.skip as usize).checked_sub(too_early).ok_or(RowsError::MissingRows)?;
        let mut order = keys.sort();
        if order.len() < start + slice.rows as usize {
            return Err(RowsError::MissingRows);
        }
        order.truncate(start + slice.rows as usize);
        let first = (0..earlier.len()).flat_map(|block| position(block, 0)..position(block, rows[block]));
        order.splice(..start, Vec::from_iter(first));
        let (values, free) = (vec![Vec::new(); width], vec![Vec::new(); MOST_ROWS_IN_A_BLOCK + 1]);
        Ok(Self { blocks, order: order.into_iter(), progress, values, free })
    }

    pub fn rows_left(&self) -> usize {
        self.order.len()
    }

    /// Appends the next rows to the columns.
    pub fn take(&mut self, rows: usize, columns: &mut [Vec<u64>]) -> Result<(), RowsError> {
        let (mut places, mut freed) = (vec![0; rows.min(self.order.len())], Vec::new());
        for (place, position) in places.iter_mut().zip(&mut self.order) {
            let (number, row) =
                (position as usize / MOST_ROWS_IN_A_BLOCK, position as usize % MOST_ROWS_IN_A_BLOCK);
            let progress = &mut self.progress[number];
            let start = match progress.start {
                Some(start) => start,
                None => {
                    let rows = self.blocks[number].rows()?;
                    let start = self.free[rows].pop().unwrap_or(self.values[0].len());
                    // At steps of a power of two, blocks would crowd the same few lines of the cache.
                    let length = self.values[0].len().max(start + rows + rows / 32);
                    self.values.iter_mut().for_each(|column| column.resize(length, 0));
                    self.blocks[number].decode(self.values.iter_mut().map(|column| &mut column[start..]))?;
                    *progress.start.insert(start)
                }
            };
            (*place, progress.rows_left) = (start + row, progress.rows_left - 1);
            if progress.rows_left == 0 {
                freed.push((self.blocks[number].rows()?, start));
            }
        }
        for (column, values) in columns.iter_mut().zip(self.values.iter().map(Vec::as_slice)) {
            column.extend(places.iter().map(|&place| values[place]));
        }
        freed.into_iter().for_each(|(rows, start)| self.free[rows].push(start));
        Ok(())
    }
}
