//! A table's saved rows past its last whole part.

use arrow_array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_format::TAIL;
use tidewarp_model::Table;

use crate::block::pack_columns;
use crate::part::batch;
use crate::{Block, Key, Part, RowDigest, RowsError, Slice, assemble};

/// Blocks in order. Later rows are added as further blocks, so the rows that it has are never packed again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    blocks: Vec<Block>,
    digest: RowDigest,
}

impl Tail {
    pub fn encode(&self) -> Bytes {
        TAIL.pack(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, RowsError> {
        TAIL.unpack(bytes).map_err(|error| RowsError::UnknownVersion(error.to_string()))
    }

    pub fn digest(&self) -> RowDigest {
        self.digest
    }

    /// Adds rows that come after all that it has.
    pub fn extend(&mut self, table: &Table, sources: &[Vec<Block>], slice: &Slice) -> Result<(), RowsError> {
        let mut columns = vec![Vec::new(); table.width()];
        let selection = slice.select(sources, table.width())?;
        selection.append_to(0..selection.rows(), &mut columns);
        self.digest = self.digest.then(RowDigest::of_columns(&columns));
        self.blocks.extend(pack_columns(&columns));
        Ok(())
    }

    /// Its rows as a Parquet file.
    pub fn to_part(&self, table: &Table) -> Result<Part, RowsError> {
        assemble(table, self, &[], &Slice::EMPTY)
    }

    /// Its rows from this position on.
    pub fn to_batch(&self, table: &Table, skip: u64) -> Result<RecordBatch, RowsError> {
        batch(table, &self.columns(table, skip)?)
    }

    pub(crate) fn columns(&self, table: &Table, mut skip: u64) -> Result<Vec<Vec<u64>>, RowsError> {
        let mut columns = vec![Vec::new(); table.width()];
        for block in &self.blocks {
            let rows = u64::from(block.span.rows);
            if skip < rows {
                block.decode(&(Key::MIN..=Key::MAX), &mut columns)?;
                columns.iter_mut().for_each(|column| drop(column.drain(..skip as usize)));
            }
            skip = skip.saturating_sub(rows);
        }
        Ok(columns)
    }
}
