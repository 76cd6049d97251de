//! Hands out a table's parts and then any tail, each once, and decodes only the columns that are wanted.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, UInt32Type};
use arrow_array::{ArrowPrimitiveType, RecordBatch};
use bytes::Bytes;
use parking_lot::Mutex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tidewarp_results::{Folder, part_name};

/// Few enough to stay in the cache between decoding and summing.
const ROWS_IN_A_BATCH: usize = 16_384;

pub struct Parts {
    folder: Folder,
    table: String,
    columns: Vec<&'static str>,
    /// How many parts, or `None` once the tail has been taken.
    taken: Mutex<Option<usize>>,
}

impl Parts {
    pub fn new(folder: &Folder, table: &str, columns: &[&'static str]) -> Self {
        Self {
            folder: folder.clone(),
            table: table.into(),
            columns: columns.into(),
            taken: Mutex::new(Some(0)),
        }
    }

    pub fn has_next(&self) -> bool {
        self.next(*self.taken.lock()).is_some()
    }

    /// Passes the next part's rows to `add`. Returns whether there was a next part.
    pub fn read_next(&self, add: impl FnMut(&RecordBatch) -> Result<()>) -> Result<bool> {
        let Some(path) = self.take() else { return Ok(false) };
        self.read(&path, add).with_context(|| self.folder.path().join(&path).display().to_string())?;
        Ok(true)
    }

    fn take(&self) -> Option<PathBuf> {
        let mut taken = self.taken.lock();
        let path = self.next(*taken)?;
        *taken = taken.filter(|_| !path.ends_with(Folder::TAIL)).map(|parts| parts + 1);
        Some(path)
    }

    fn next(&self, taken: Option<usize>) -> Option<PathBuf> {
        let (parts, table) = (taken?, Path::new(&self.table));
        // A tail is written after the parts before it, so it is looked for first. If that fails, reading it says why.
        let has_tail = !matches!(self.folder.read_tail_after(&self.table, parts), Ok(None));
        let tail = has_tail.then(|| table.join(Folder::TAIL));
        Some(table.join(part_name(parts))).filter(|part| self.folder.has(part).unwrap_or(true)).or(tail)
    }

    fn read(&self, path: &Path, mut add: impl FnMut(&RecordBatch) -> Result<()>) -> Result<()> {
        let builder = ParquetRecordBatchReaderBuilder::try_new(Bytes::from(
            self.folder.read(path)?.context("it is gone")?,
        ))?;
        let wanted = ProjectionMask::columns(builder.parquet_schema(), self.columns.iter().copied());
        builder
            .with_projection(wanted)
            .with_batch_size(ROWS_IN_A_BATCH)
            .build()?
            .try_for_each(|batch| add(&batch?))
    }
}

pub fn column<'a, T: ArrowPrimitiveType>(batch: &'a RecordBatch, name: &str) -> Result<&'a [T::Native]> {
    let array = batch.column_by_name(name).and_then(|array| array.as_primitive_opt::<T>());
    Ok(array.with_context(|| format!("no column `{name}` of type {}", T::DATA_TYPE))?.values())
}

/// Of a file that a study or a comparison wrote.
pub fn batches(folder: &Folder, name: &str) -> Result<Vec<RecordBatch>> {
    let bytes = folder.read(name)?.with_context(|| format!("{} has no {name}", folder.path().display()))?;
    folder.check_as_written(name.as_ref(), &bytes)?;
    tidewarp_rows::read_batches(bytes.into()).and_then(Iterator::collect).context(name.to_owned())
}

/// Stored studies may have unsigned columns.
pub fn numbers(batch: &RecordBatch, name: &str) -> Result<Vec<i64>> {
    let array = batch.column_by_name(name);
    let signed = array.and_then(|array| array.as_primitive_opt::<Int64Type>().cloned());
    let signed = signed.or_else(|| Some(array?.as_primitive_opt::<UInt32Type>()?.unary(i64::from)));
    Ok(signed.with_context(|| format!("there is no column `{name}`"))?.values().to_vec())
}
