//! A table's saved rows past its last whole part.

use arrow_array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_format::TAIL;
use tidewarp_model::Table;

use crate::block::MOST_ROWS_IN_A_BLOCK;
use crate::merge::Merge;
use crate::part::batch;
use crate::{Block, Part, RowDigest, RowsError, Slice, assemble};

/// Blocks in order. Later rows are added as further blocks, so the rows that it has are never packed again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    pub(crate) blocks: Vec<Block>,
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
        let mut merge = Merge::new(table.width(), &[], sources, slice)?;
        let (mut columns, mut buffer) = (vec![Vec::new(); table.width()], Vec::new());
        while merge.rows_left() > 0 {
            columns.iter_mut().for_each(Vec::clear);
            merge.take(MOST_ROWS_IN_A_BLOCK, &mut columns)?;
            self.digest = self.digest.then(RowDigest::of_columns(&columns));
            self.blocks.push(Block::pack(&columns, &mut buffer));
        }
        Ok(())
    }

    /// Its rows as a Parquet file.
    pub fn to_part(&self, table: &Table) -> Result<Part, RowsError> {
        assemble(table, self, &[], &Slice::EMPTY)
    }

    /// Its rows from this position on.
    pub fn to_batch(&self, table: &Table, mut skip: u64) -> Result<RecordBatch, RowsError> {
        let mut columns = vec![Vec::new(); table.width()];
        let mut values = vec![[0; MOST_ROWS_IN_A_BLOCK]; table.width()];
        for block in &self.blocks {
            let rows = block.rows()?;
            if skip < rows as u64 {
                block.decode(values.iter_mut().map(|column| &mut column[..]))?;
                for (column, values) in columns.iter_mut().zip(&values) {
                    column.extend_from_slice(&values[skip as usize..rows]);
                }
            }
            skip = skip.saturating_sub(rows as u64);
        }
        batch(table, &columns)
    }
}
