//! Reads a part back.

use std::panic::{AssertUnwindSafe, catch_unwind};

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type, UInt32Type, UInt64Type};
use arrow_array::{Array, ArrowPrimitiveType, RecordBatch};
use arrow_schema::DataType;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::reader::ChunkReader;
use tidewarp_model::Table;

use crate::{RowsError, schema, version};

pub const ROWS_IN_A_BATCH: usize = 65_536;

/// A part's rows, one batch at a time, so that memory is bounded whatever the file claims.
pub fn read_batches(
    parquet: Bytes,
) -> Result<impl Iterator<Item = Result<RecordBatch, RowsError>> + Send + use<>, RowsError> {
    read_batches_of(parquet, ROWS_IN_A_BATCH)
}

pub(crate) fn read_batches_of(
    parquet: Bytes,
    rows_in_a_batch: usize,
) -> Result<impl Iterator<Item = Result<RecordBatch, RowsError>> + Send + use<>, RowsError> {
    let builder = open(parquet)?.with_batch_size(rows_in_a_batch);
    let mut reader = Some(guarded(|| builder.build())?);
    Ok(std::iter::from_fn(move || {
        let batch = guarded(|| reader.as_mut().and_then(Iterator::next).transpose());
        reader.take_if(|_| batch.is_err());
        batch.transpose()
    }))
}

/// How many rows a part says that it has.
pub fn count_rows(parquet: Bytes) -> Result<u64, RowsError> {
    count_rows_in(parquet)
}

/// The same for a file, of which only the footer is read.
pub fn count_rows_in(parquet: impl ChunkReader + 'static) -> Result<u64, RowsError> {
    u64::try_from(open(parquet)?.metadata().file_metadata().num_rows()).map_err(RowsError::parquet)
}

/// A part's rows as words, one row after another.
pub fn read_words(table: &Table, parquet: Bytes) -> Result<Vec<u64>, RowsError> {
    let mut words = Vec::new();
    for batch in read_batches(parquet)? {
        words.extend(batch_words(table, &batch?)?);
    }
    Ok(words)
}

/// A batch's rows as words, one row after another.
pub fn batch_words(table: &Table, batch: &RecordBatch) -> Result<Vec<u64>, RowsError> {
    let (width, expected) = (table.width(), schema(table));
    let fits = |(index, field): (usize, &arrow_schema::FieldRef)| {
        let array = batch.column(index);
        batch.schema_ref().field(index).name() == field.name()
            && array.data_type() == field.data_type()
            && array.null_count() == 0
    };
    if batch.num_columns() != width || !expected.fields().iter().enumerate().all(fits) {
        return Err(RowsError::WrongColumns(table.name.clone()));
    }
    let mut words = vec![0; width * batch.num_rows()];
    for (column, array) in batch.columns().iter().enumerate() {
        let places = words.iter_mut().skip(column).step_by(width);
        match array.data_type() {
            DataType::UInt32 => spread::<UInt32Type>(array, places, u64::from),
            DataType::UInt64 => spread::<UInt64Type>(array, places, |value| value),
            DataType::Int64 => spread::<Int64Type>(array, places, |value| value as u64),
            DataType::Float64 => spread::<Float64Type>(array, places, f64::to_bits),
            _ => places.zip(array.as_boolean().values()).for_each(|(place, flag)| *place = flag.into()),
        }
    }
    Ok(words)
}

fn open<R: ChunkReader + 'static>(parquet: R) -> Result<ParquetRecordBatchReaderBuilder<R>, RowsError> {
    let builder = guarded(|| ParquetRecordBatchReaderBuilder::try_new(parquet))?;
    version::check(builder.metadata().file_metadata())?;
    Ok(builder)
}

fn spread<'a, T: ArrowPrimitiveType>(
    array: &dyn Array,
    places: impl Iterator<Item = &'a mut u64>,
    word: impl Fn(T::Native) -> u64,
) {
    places.zip(array.as_primitive::<T>().values()).for_each(|(place, &value)| *place = word(value));
}

/// The Parquet library panics on some damaged files.
fn guarded<T, E: std::fmt::Display>(read: impl FnOnce() -> Result<T, E>) -> Result<T, RowsError> {
    catch_unwind(AssertUnwindSafe(read))
        .map_err(|_| RowsError::parquet("it is damaged"))?
        .map_err(RowsError::parquet)
}
