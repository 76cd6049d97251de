//! A part's rows in small packed blocks with an index, from which a few LPs' rows can be taken without reading the rest.
//!
//! A sheaf is its blocks, then an entry for each, then a trailer. It is read in place, and is never saved.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, pod_read_unaligned};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tidewarp_model::{Array, LpId, Selection, Table, Time};

use crate::block::MOST_ROWS_IN_A_BLOCK;
use crate::packing::{pack, unpack};
use crate::read::read_batches_of;
use crate::{RowsError, batch_words};

const ROWS_DECODED_AT_ONCE: usize = 4096;

/// Some of a table's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    Of(RoaringBitmap),
    During(Range<Time>),
}

impl From<Selection<'_>> for Wanted {
    fn from(rows: Selection) -> Self {
        match rows {
            Selection::Of(lps) => Self::Of(lps.iter().collect()),
            Selection::During(times) => Self::During(times),
        }
    }
}

impl Wanted {
    /// Gives a test of whether rows with some extent may include any of these.
    pub fn may_be_in(&self) -> impl Fn(Extent) -> bool {
        let bounds = if let Self::Of(lps) = self { lps.min().zip(lps.max()) } else { None };
        move |Extent { times: [first, last], lps: [least, most] }| match self {
            Self::Of(lps) => {
                bounds.is_some_and(|(min, max)| least.max(min) <= most.min(max))
                    && lps.range_cardinality(least..=most) > 0
            }
            Self::During(times) => first < times.end && last >= times.start,
        }
    }

    /// Whether it is sure to have all the rows of some extent.
    pub fn covers(&self, Extent { times, .. }: Extent) -> bool {
        matches!(self, Self::During(wanted) if times.iter().all(|time| wanted.contains(time)))
    }

    fn has(&self, [time, lp]: [u64; 2]) -> bool {
        match self {
            Self::Of(lps) => lps.contains(lp as LpId),
            Self::During(times) => times.contains(&time),
        }
    }
}

/// The least and the greatest that some rows have.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Extent {
    times: [Time; 2],
    lps: [LpId; 2],
}

impl Extent {
    const EMPTY: Self = Self { times: [Time::MAX, 0], lps: [LpId::MAX, 0] };

    fn join(self, other: Self) -> Self {
        let (Self { times, lps }, Self { times: [first, last], lps: [least, most] }) = (self, other);
        Self { times: [times[0].min(first), times[1].max(last)], lps: [lps[0].min(least), lps[1].max(most)] }
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry {
    extent: Extent,
    start: u64,
    rows: u16,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Trailer {
    /// Of the whole part.
    extent: Extent,
    width: u32,
    entries: u32,
}

#[derive(Clone)]
pub struct Sheaf {
    blocks: Bytes,
    entries: Array<Entry>,
    trailer: Trailer,
}

impl Sheaf {
    /// The bytes of a sheaf of all a part's rows.
    pub fn pack(table: &Table, parquet: Bytes) -> Result<Bytes, RowsError> {
        let mut packer = Packer::new(table.width());
        for batch in read_batches_of(parquet, ROWS_DECODED_AT_ONCE)? {
            batch_words(table, &batch?)?.chunks_exact(table.width()).for_each(|row| packer.push(row));
        }
        Ok(packer.finish(None))
    }

    pub fn open(table: &Table, mut blocks: Bytes) -> Result<Self, RowsError> {
        let mut take_last = |length: usize| -> Result<_, RowsError> {
            Ok(blocks.split_off(blocks.len().checked_sub(length).ok_or(RowsError::DamagedBlock)?))
        };
        let trailer: Trailer = pod_read_unaligned(&take_last(size_of::<Trailer>())?);
        let entries = Array::in_place(take_last(trailer.entries as usize * size_of::<Entry>())?);
        if trailer.width as usize != table.width() {
            return Err(RowsError::WrongColumns(table.name.clone()));
        }
        Ok(Self { blocks, entries, trailer })
    }

    /// That of the whole part, even if this is a selection.
    pub fn extent(&self) -> Extent {
        self.trailer.extent
    }

    /// The bytes of a sheaf of just these rows.
    pub fn select(&self, wanted: &Wanted) -> Result<Bytes, RowsError> {
        let mut packer = Packer::new(self.trailer.width as usize);
        Self::scan([self], wanted, &mut |row| packer.push(row))?;
        Ok(packer.finish(Some(self.extent())))
    }

    /// Hands over rows in the table's order. The sheaves are selections that share no LP, each from the parts in order.
    pub fn read<'a>(
        sheaves: impl IntoIterator<Item = &'a Self>,
        table: &Table,
        wanted: &Wanted,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), RowsError> {
        if matches!(wanted, Wanted::During(_)) {
            return Self::scan(sheaves, wanted, visit);
        }
        let mut words = Vec::new();
        Self::scan(sheaves, wanted, &mut |row| words.extend_from_slice(row))?;
        let mut rows = Vec::from_iter(words.chunks_exact(table.width()));
        rows.sort_by_key(|row| (row[0], row[1]));
        rows.into_iter().for_each(visit);
        Ok(())
    }

    fn scan<'a>(
        sheaves: impl IntoIterator<Item = &'a Self>,
        wanted: &Wanted,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), RowsError> {
        let (may_be_in, mut values, mut row) = (wanted.may_be_in(), Vec::new(), Vec::new());
        let mut last = ([0; 2], wanted.has([0; 2]));
        for sheaf in sheaves.into_iter().filter(|sheaf| may_be_in(sheaf.extent())) {
            for entry in sheaf.entries.iter().filter(|entry| may_be_in(entry.extent)) {
                let (mut bytes, rows) =
                    (sheaf.blocks.get(entry.start as usize..).unwrap_or_default(), usize::from(entry.rows));
                values.resize(rows * sheaf.trailer.width as usize, 0);
                for column in values.chunks_exact_mut(rows.max(1)) {
                    unpack(&mut bytes, column).ok_or(RowsError::DamagedBlock)?;
                }
                for place in 0..rows {
                    let key = [values[place], values[rows + place]];
                    if key != last.0 {
                        last = (key, wanted.has(key));
                    }
                    if last.1 {
                        row.clear();
                        row.extend(values.chunks_exact(rows).map(|column| column[place]));
                        visit(&row);
                    }
                }
            }
        }
        Ok(())
    }
}

struct Packer {
    columns: Vec<Vec<u64>>,
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

impl Packer {
    fn new(width: usize) -> Self {
        Self { columns: vec![Vec::new(); width], bytes: Vec::new(), entries: Vec::new() }
    }

    fn push(&mut self, row: &[u64]) {
        self.columns.iter_mut().zip(row).for_each(|(column, &value)| column.push(value));
        if self.columns[0].len() == MOST_ROWS_IN_A_BLOCK {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let keys = self.columns[0].iter().zip(&self.columns[1]);
        let extents = keys.map(|(&time, &lp)| Extent { times: [time; 2], lps: [lp as LpId; 2] });
        let Some(extent) = extents.reduce(Extent::join) else { return };
        self.entries.push(Entry {
            extent,
            start: self.bytes.len() as u64,
            rows: self.columns[0].len() as u16,
        });
        for column in &mut self.columns {
            pack(column, &mut self.bytes);
            column.clear();
        }
    }

    fn finish(mut self, of_part: Option<Extent>) -> Bytes {
        self.end_block();
        let own = self.entries.iter().map(|entry| entry.extent).fold(Extent::EMPTY, Extent::join);
        let (width, entries) = (self.columns.len() as u32, self.entries.len() as u32);
        self.bytes.extend_from_slice(cast_slice(&self.entries));
        self.bytes.extend_from_slice(bytes_of(&Trailer { extent: of_part.unwrap_or(own), width, entries }));
        self.bytes.into_boxed_slice().into()
    }
}
