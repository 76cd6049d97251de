//! Merges blocks into one finished Parquet file.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::ArrowSchemaConverter;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::statistics::ValueStatistics;
use parquet::file::writer::SerializedFileWriter;
use serde::{Deserialize, Serialize};
use tidewarp_model::{ColumnKind, Table};

use crate::merge::Merge;
use crate::pages::{Pages, ROWS_IN_A_PAGE};
use crate::{Block, RowDigest, RowsError, Slice, Tail};

/// Few enough to stay in the cache between gathering, hashing and encoding.
const ROWS_AT_ONCE: usize = 1024;
const ROWS_IN_A_GROUP: usize = 1 << 20;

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
    let mut merge = Merge::new(table.width(), &tail.blocks, sources, slice)?;
    write(table, merge.rows_left(), |rows, columns| merge.take(rows.len(), columns))
}

/// Makes a part of whole rows that are already in order. With none, it is a file with only a schema.
pub fn encode_part(table: &Table, rows: &[u64]) -> Result<Part, RowsError> {
    let width = table.width();
    write(table, rows.len() / width, |wanted, columns| {
        let rows = rows[wanted.start * width..wanted.end * width].chunks_exact(width);
        for (field, column) in columns.iter_mut().enumerate() {
            column.extend(rows.clone().map(|row| row[field]));
        }
        Ok(())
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

/// `fill` appends the next rows, whose positions it is told, to empty columns.
fn write(
    table: &Table,
    rows: usize,
    mut fill: impl FnMut(Range<usize>, &mut [Vec<u64>]) -> Result<(), RowsError>,
) -> Result<Part, RowsError> {
    let descriptor = ArrowSchemaConverter::new().convert(&schema(table))?;
    let properties = WriterProperties::builder()
        .set_created_by("tidewarp".into())
        .set_key_value_metadata(Some(vec![crate::version_metadata()]))
        .set_statistics_enabled(EnabledStatistics::None);
    let mut file =
        SerializedFileWriter::new(Vec::new(), descriptor.root_schema_ptr(), properties.build().into())?;
    let (mut columns, mut digest) = (vec![Vec::new(); table.width()], RowDigest::default());
    let mut compressor = Pages::compressor()?;
    for group in divide(0..rows, ROWS_IN_A_GROUP) {
        let mut chunks = Vec::from_iter(all_columns(table).map(|(_, kind)| Pages::new(kind)));
        let (mut earliest, mut latest) = (i64::MAX, i64::MIN);
        for page in divide(group, ROWS_IN_A_PAGE) {
            for rows in divide(page.clone(), ROWS_AT_ONCE) {
                columns.iter_mut().for_each(Vec::clear);
                fill(rows, &mut columns)?;
                digest = digest.then(RowDigest::of_columns(&columns));
                for &time in &columns[0] {
                    (earliest, latest) = (earliest.min(time as i64), latest.max(time as i64));
                }
                chunks.iter_mut().zip(&columns).for_each(|(pages, values)| pages.add(values, page.len()));
            }
            chunks.iter_mut().try_for_each(|pages| pages.end_page(page.len(), &mut compressor))?;
        }
        // Statistics cost time for every value, and readers skip only by time.
        let times = ValueStatistics::new(Some(earliest), Some(latest), None, Some(0), false);
        let mut statistics = Some(times.with_backwards_compatible_min_max(true).into());
        let mut writer = file.next_row_group()?;
        for (pages, column) in chunks.into_iter().zip(descriptor.columns()) {
            let (bytes, closed) = pages.close(column.clone(), statistics.take())?;
            writer.append_column(&bytes, closed)?;
        }
        writer.close()?;
    }
    Ok(Part { parquet: file.into_inner()?.into(), digest })
}

fn divide(rows: Range<usize>, most: usize) -> impl Iterator<Item = Range<usize>> {
    rows.clone().step_by(most).map(move |start| start..rows.end.min(start + most))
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
