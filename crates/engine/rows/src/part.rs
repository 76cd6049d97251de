//! Merges blocks into one finished Parquet file.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use serde::{Deserialize, Serialize};
use tidewarp_model::{ColumnKind, Table};

use crate::{Block, RowDigest, RowsError, Slice, Tail};

/// Few enough to stay in the cache between gathering, hashing and encoding.
const ROWS_AT_ONCE: usize = 8192;

/// Consecutive rows of a table. The same rows always give the same bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub parquet: Bytes,
    pub digest: RowDigest,
}

/// Makes a part of a tail, which may be empty, and the slice that follows it. Each source is one worker's blocks.
pub fn assemble(
    table: &Table,
    tail: &Tail,
    sources: &[Vec<Block>],
    slice: &Slice,
) -> Result<Part, RowsError> {
    let (saved, new) = (tail.columns(table, 0)?, slice.select(sources, table.width())?);
    let border = saved[0].len();
    write(table, border + new.rows(), |rows, columns| {
        for (column, saved) in columns.iter_mut().zip(&saved) {
            column.extend(&saved[rows.start.min(border)..rows.end.min(border)]);
        }
        new.append_to(rows.start.saturating_sub(border)..rows.end.saturating_sub(border), columns);
    })
}

/// Makes a part of whole rows that are already in order. With none, it is a file with only a schema.
pub fn encode_part(table: &Table, rows: &[u64]) -> Result<Part, RowsError> {
    let width = table.width();
    write(table, rows.len() / width, |wanted, columns| {
        let rows = rows[wanted.start * width..wanted.end * width].chunks_exact(width);
        for (field, column) in columns.iter_mut().enumerate() {
            column.extend(rows.clone().map(|row| row[field]));
        }
    })
}

/// A table's columns as Arrow has them. `time` is signed, since that is what analysts subtract.
pub fn schema(table: &Table) -> SchemaRef {
    let field = |(name, kind)| {
        let data_type = match kind {
            ColumnKind::Bool => DataType::Boolean,
            ColumnKind::U32 => DataType::UInt32,
            ColumnKind::U64 => DataType::UInt64,
            ColumnKind::I64 => DataType::Int64,
            ColumnKind::F64 => DataType::Float64,
        };
        Field::new(name, data_type, false)
    };
    Arc::new(Schema::new(all_columns(table).map(field).collect::<Vec<_>>()))
}

fn all_columns(table: &Table) -> impl Iterator<Item = (&str, ColumnKind)> {
    let own = table.columns.iter().map(|column| (column.name.as_str(), column.kind));
    [("time", ColumnKind::I64), ("lp", ColumnKind::U32)].into_iter().chain(own)
}

pub(crate) fn batch(table: &Table, columns: &[Vec<u64>]) -> Result<RecordBatch, RowsError> {
    let arrays = all_columns(table).zip(columns).map(|((_, kind), values)| array(kind, values));
    RecordBatch::try_new(schema(table), arrays.collect()).map_err(RowsError::parquet)
}

/// `fill` appends the rows at some positions to empty columns.
fn write(
    table: &Table,
    rows: usize,
    fill: impl Fn(Range<usize>, &mut [Vec<u64>]),
) -> Result<Part, RowsError> {
    let options = ArrowWriterOptions::new().with_properties(properties(table)).with_skip_arrow_metadata(true);
    let mut writer =
        ArrowWriter::try_new_with_options(Vec::new(), schema(table), options).map_err(RowsError::parquet)?;
    let (mut columns, mut digest) = (vec![Vec::new(); table.width()], RowDigest::default());
    for start in (0..rows).step_by(ROWS_AT_ONCE) {
        columns.iter_mut().for_each(Vec::clear);
        fill(start..rows.min(start + ROWS_AT_ONCE), &mut columns);
        digest = digest.then(RowDigest::of_columns(&columns));
        writer.write(&batch(table, &columns)?).map_err(RowsError::parquet)?;
    }
    Ok(Part { parquet: writer.into_inner().map_err(RowsError::parquet)?.into(), digest })
}

fn array(kind: ColumnKind, values: &[u64]) -> ArrayRef {
    let words = values.iter().copied();
    match kind {
        ColumnKind::Bool => Arc::new(BooleanArray::new(words.map(|word| word != 0).collect(), None)),
        ColumnKind::U32 => Arc::new(UInt32Array::from_iter_values(words.map(|word| word as u32))),
        ColumnKind::U64 => Arc::new(UInt64Array::from_iter_values(words)),
        ColumnKind::I64 => Arc::new(Int64Array::from_iter_values(words.map(|word| word as i64))),
        ColumnKind::F64 => Arc::new(Float64Array::from_iter_values(words.map(f64::from_bits))),
    }
}

fn properties(table: &Table) -> WriterProperties {
    let mut builder = WriterProperties::builder()
        .set_created_by("tidewarp".into())
        .set_key_value_metadata(Some(vec![crate::version_metadata()]))
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_dictionary_enabled(false)
        .set_write_batch_size(ROWS_AT_ONCE)
        .set_data_page_row_count_limit(65_536)
        // Statistics cost time for every value, and readers skip only by time.
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled("time".into(), EnabledStatistics::Chunk);
    for (name, kind) in all_columns(table) {
        if !matches!(kind, ColumnKind::Bool | ColumnKind::F64) {
            builder = builder.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
        }
    }
    builder.build()
}
