//! Writing Parquet files from columns.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::{ArrayRef, BooleanArray, Float32Array, Float64Array, Int64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{
    ColumnChunkMetaData, PageIndexPolicy, ParquetMetaDataOptions, ParquetMetaDataReader,
};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::file::statistics::Statistics;
use parquet::file::writer::SerializedFileWriter;
use tidewarp_results::Writer;

use crate::StopCheck;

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
    Ok(folder.write(name, &encode_with(WriterProperties::builder(), batches.into_iter())?)?)
}

/// For a table of whole numbers that seldom repeat, of which a dictionary would be dear and useless.
pub fn encode_numbers(batches: impl Iterator<Item = Columns>) -> Result<Vec<u8>> {
    let by_differences = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::DELTA_BINARY_PACKED)
        .set_statistics_enabled(EnabledStatistics::Chunk);
    encode_with(by_differences, batches)
}

fn encode_with(
    properties: WriterPropertiesBuilder,
    batches: impl Iterator<Item = Columns>,
) -> Result<Vec<u8>> {
    let mut batches = batches.map(batch_of);
    let first = batches.next().context("a table needs its columns")??;
    let mut writer = writer_for(Vec::new(), &first, properties)?;
    for batch in std::iter::once(Ok(first)).chain(batches) {
        writer.write(&batch?)?;
    }
    Ok(writer.into_inner()?)
}

fn batch_of(columns: Columns) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter_with_nullable(
        columns.into_iter().map(|(name, array)| (name, array, true)),
    )?)
}

fn writer_for<Out: Write + Send>(
    out: Out,
    like: &RecordBatch,
    properties: WriterPropertiesBuilder,
) -> Result<ArrowWriter<Out>> {
    let properties = properties.set_compression(Compression::ZSTD(ZstdLevel::default())).build();
    Ok(ArrowWriter::try_new(out, like.schema(), Some(properties))?)
}

/// A table that may be too large to hold, or for one thread to encode.
pub struct LargeFile {
    file: SerializedFileWriter<File>,
    encoders: ArrowRowGroupWriterFactory,
}

pub struct RowGroup(Vec<ArrowColumnChunk>);

impl LargeFile {
    pub fn create(path: &Path, like: Columns) -> Result<Self> {
        let fractions = like.iter().filter(|(_, array)| array.data_type().is_floating());
        let properties = fractions.fold(WriterProperties::builder(), |properties, &(name, _)| {
            properties.set_column_dictionary_enabled(name.into(), false)
        });
        let (file, encoders) =
            writer_for(File::create(path)?, &batch_of(like)?, properties)?.into_serialized_writer()?;
        Ok(Self { file, encoders })
    }

    /// Any thread may call it.
    pub fn encoder(&self) -> impl Fn(&mut dyn Iterator<Item = Columns>) -> Result<RowGroup> + Sync {
        let encoders = &self.encoders;
        |batches| {
            // Only encryption needs a group's number.
            let mut writers = encoders.create_column_writers(0)?;
            for batch in batches.map(batch_of) {
                let batch = batch?;
                for ((writer, field), array) in
                    writers.iter_mut().zip(batch.schema().fields()).zip(batch.columns())
                {
                    compute_leaves(field, array)?.iter().try_for_each(|leaf| writer.write(leaf))?;
                }
            }
            Ok(RowGroup(writers.into_iter().map(|writer| writer.close()).collect::<Result<_, _>>()?))
        }
    }

    pub fn append(&mut self, RowGroup(chunks): RowGroup) -> Result<()> {
        let mut group = self.file.next_row_group()?;
        chunks.into_iter().try_for_each(|chunk| chunk.append_to_row_group(&mut group))?;
        Ok(group.close().map(drop)?)
    }

    /// Appends the first so many of a file like it, encoded as they are.
    pub fn copy_groups(&mut self, from: &Path, count: usize, check_stop: StopCheck) -> Result<()> {
        let file = File::open(from)?;
        let reader = ParquetMetaDataReader::new().with_page_index_policy(PageIndexPolicy::Optional);
        let in_full = ParquetMetaDataOptions::new().with_encoding_stats_as_mask(false);
        let metadata = reader.with_metadata_options(Some(in_full)).parse_and_finish(&file)?;
        let pages = metadata.page_index();
        for (number, old) in metadata.row_groups().iter().enumerate().take(count) {
            check_stop()?;
            let mut group = self.file.next_row_group()?;
            for (place, column) in old.columns().iter().enumerate() {
                let chunk = ColumnCloseResult {
                    bytes_written: column.compressed_size() as u64,
                    rows_written: old.num_rows() as u64,
                    metadata: as_written(column)?,
                    bloom_filter: None,
                    column_index: pages.and_then(|it| it.column_index(number, place)).cloned(),
                    offset_index: pages.and_then(|it| it.offset_index(number, place)).cloned(),
                };
                group.append_column(&file, chunk)?;
            }
            group.close()?;
        }
        Ok(())
    }

    pub fn close(self) -> Result<()> {
        Ok(self.file.close().map(drop)?)
    }
}

/// The writer gives a number's bounds twice, the second time for old readers, and the reader forgets that it did.
fn as_written(column: &ColumnChunkMetaData) -> Result<ColumnChunkMetaData> {
    let is_twice = column.column_descr().sort_order().is_signed();
    let statistics = match column.statistics().cloned() {
        Some(Statistics::Int64(it)) => it.with_backwards_compatible_min_max(is_twice).into(),
        Some(Statistics::Float(it)) => it.with_backwards_compatible_min_max(is_twice).into(),
        Some(Statistics::Double(it)) => it.with_backwards_compatible_min_max(is_twice).into(),
        _ => return Ok(column.clone()),
    };
    Ok(column.clone().into_builder().set_statistics(statistics).build()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn columns(first: u32) -> Columns {
        let rows = Vec::from_iter(first..first + 50);
        vec![
            column("flag", &rows, |it| it % 2 == 0),
            column("whole", &rows, |&it| it),
            column("perhaps", &rows, |&it| (it % 3 > 0).then_some(i64::from(it))),
            column("single", &rows, |&it| (it % 5 > 0).then_some(it as f32)),
            column("double", &rows, |&it| f64::from(it)),
            column("text", &rows, ToString::to_string),
        ]
    }

    #[test]
    fn a_file_is_the_same_however_many_of_its_groups_were_copied() {
        let folder = tempfile::tempdir().unwrap();
        let path = |copied: u32| folder.path().join(copied.to_string());
        for copied in 0..=3 {
            let mut file = LargeFile::create(&path(copied), columns(0)).unwrap();
            if copied > 0 {
                file.copy_groups(&path(copied - 1), copied as usize, &|| Ok(())).unwrap();
            }
            for group in copied..3 {
                let encoded = file.encoder()(&mut std::iter::once(columns(100 * group))).unwrap();
                file.append(encoded).unwrap();
            }
            file.close().unwrap();
            assert!(std::fs::read(path(copied)).unwrap() == std::fs::read(path(0)).unwrap(), "{copied}");
        }
    }
}
