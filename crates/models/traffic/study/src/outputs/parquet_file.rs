//! Writing Parquet files from columns.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::{ArrayRef, BooleanArray, Float32Array, Float64Array, Int64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use tidewarp_results::Writer;

pub type Columns = Vec<(&'static str, ArrayRef)>;

/// A type that a column can hold.
pub trait Value: Sized {
    fn array(values: Vec<Self>) -> ArrayRef;
}

macro_rules! values {
    ($($value:ty => $array:ty),*) => {$(
        impl Value for $value {
            fn array(values: Vec<Self>) -> ArrayRef {
                Arc::new(<$array>::from(values))
            }
        }
    )*};
}

values!(bool => BooleanArray, i64 => Int64Array, Option<i64> => Int64Array, Option<String> => StringArray, f64 => Float64Array, Option<f32> => Float32Array, String => StringArray, &str => StringArray);

/// Columns are signed, since pandas and Polars wrap a negative difference of unsigned ones round to billions.
impl Value for u32 {
    fn array(values: Vec<Self>) -> ArrayRef {
        i64::array(values.into_iter().map(i64::from).collect())
    }
}

pub fn column<'a, Row, V: Value>(
    name: &'static str,
    rows: &'a [Row],
    value: impl Fn(&'a Row) -> V,
) -> (&'static str, ArrayRef) {
    (name, V::array(rows.iter().map(value).collect()))
}

pub fn write(folder: &Writer, name: impl AsRef<Path>, columns: Columns) -> Result<()> {
    write_batches(folder, name, [columns])
}

/// Holds only one batch uncompressed at a time. There must be one at least.
pub fn write_batches(
    folder: &Writer,
    name: impl AsRef<Path>,
    batches: impl IntoIterator<Item = Columns>,
) -> Result<()> {
    Ok(folder.write(name, &encode(Vec::new(), batches.into_iter().map(Ok))?)?)
}

/// The same, for a table that may be too large to hold even when it is compressed.
pub fn encode<Out: Write + Send>(out: Out, batches: impl Iterator<Item = Result<Columns>>) -> Result<Out> {
    encode_with(WriterProperties::builder(), out, batches)
}

/// For a table of whole numbers that seldom repeat, of which a dictionary would be dear and useless.
pub fn encode_numbers(batches: impl Iterator<Item = Columns>) -> Result<Vec<u8>> {
    let by_differences = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::DELTA_BINARY_PACKED)
        .set_statistics_enabled(EnabledStatistics::Chunk);
    encode_with(by_differences, Vec::new(), batches.map(Ok))
}

fn encode_with<Out: Write + Send>(
    properties: WriterPropertiesBuilder,
    out: Out,
    batches: impl Iterator<Item = Result<Columns>>,
) -> Result<Out> {
    let batch = |columns: Result<Columns>| {
        let columns = columns?.into_iter().map(|(name, array)| (name, array, true));
        anyhow::Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
    };
    let mut batches = batches.map(batch);
    let first = batches.next().context("a table needs its columns")??;
    let properties = properties.set_compression(Compression::ZSTD(ZstdLevel::default())).build();
    let mut writer = ArrowWriter::try_new(out, first.schema(), Some(properties))?;
    for batch in std::iter::once(Ok(first)).chain(batches) {
        writer.write(&batch?)?;
    }
    Ok(writer.into_inner()?)
}
