//! A Parquet file as comma-separated text, so that it is read like any other table.

use std::io::{self, Cursor, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, RecordBatch};
use arrow_csv::WriterBuilder;
use arrow_schema::{DataType, Field, FieldRef, Schema};
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};

const TIMESTAMP: &str = "%Y-%m-%d %H:%M:%S%.3f";
/// A small file can repeat a long text in every row, so rows are spelt out only about so many bytes at a time.
const TEXT_BYTES: usize = 1 << 20;

pub struct ParquetText {
    batches: ParquetRecordBatchReader,
    /// The rows that have been decoded and not yet spelt out.
    rest: Option<RecordBatch>,
    has_begun: bool,
    text: Cursor<Vec<u8>>,
}

impl ParquetText {
    /// Columns of lists or records are left out.
    pub fn new(mut file: impl Read) -> io::Result<Self> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let batches = decoding(|| open(Bytes::from(bytes)))?;
        Ok(Self { batches, rest: None, has_begun: false, text: Cursor::default() })
    }

    fn next_rows(&mut self) -> io::Result<Option<RecordBatch>> {
        let next = || decoding(|| self.batches.next().transpose().map_err(io::Error::other));
        let Some(batch) = self.rest.take().map(Some).map_or_else(next, Ok)? else { return Ok(None) };
        let row_bytes: usize = batch.columns().iter().map(longest_cell).sum();
        let rows = (TEXT_BYTES / row_bytes.max(1)).max(1).min(batch.num_rows());
        self.rest = (rows < batch.num_rows()).then(|| batch.slice(rows, batch.num_rows() - rows));
        Ok(Some(batch.slice(0, rows)))
    }
}

fn open(bytes: Bytes) -> io::Result<ParquetRecordBatchReader> {
    let stored = ArrowReaderMetadata::load(&bytes, ArrowReaderOptions::new())?;
    let wanted = |field: &FieldRef| Field::clone(field).with_data_type(wanted_type(field.data_type()));
    let schema = Schema::new(Vec::from_iter(stored.schema().fields().iter().map(wanted)));
    let options = ArrowReaderOptions::new().with_schema(schema.into());
    let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(bytes, options)?;
    let fields = builder.schema().fields().iter().enumerate();
    let flat = fields.filter(|(_, field)| !field.data_type().is_nested()).map(|(at, _)| at);
    let columns = ProjectionMask::roots(builder.parquet_schema(), flat);
    Ok(builder.with_projection(columns).build()?)
}

/// Times with a zone come as UTC, and say so, so no reader takes them for a local clock's. Views share the bytes of a
/// text that is repeated.
fn wanted_type(stored: &DataType) -> DataType {
    match stored {
        DataType::Dictionary(_, values) => wanted_type(values),
        DataType::Timestamp(unit, Some(_)) => DataType::Timestamp(*unit, Some("+00:00".into())),
        DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
        DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
        other => other.clone(),
    }
}

fn longest_cell(column: &ArrayRef) -> usize {
    let texts = column.as_string_view_opt().map(|it| it.lengths().max());
    texts.or_else(|| column.as_binary_view_opt().map(|it| it.lengths().max())).flatten().unwrap_or(0) as usize
}

/// The library panics on some damaged pages.
fn decoding<T>(decode: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(decode))
        .unwrap_or_else(|_| Err(io::Error::other("a page of Parquet cannot be decoded")))
}

impl Read for ParquetText {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.text.position() == self.text.get_ref().len() as u64 {
            let Some(batch) = self.next_rows()? else { return Ok(0) };
            let style =
                WriterBuilder::new().with_header(!self.has_begun).with_timestamp_format(TIMESTAMP.into());
            let mut writer = style.with_timestamp_tz_format(format!("{TIMESTAMP} UTC")).build(Vec::new());
            decoding(|| writer.write(&batch).map_err(io::Error::other))?;
            (self.text, self.has_begun) = (Cursor::new(writer.into_inner()), true);
        }
        self.text.read(buffer)
    }
}
