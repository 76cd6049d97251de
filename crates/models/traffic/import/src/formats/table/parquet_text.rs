//! A Parquet file as comma-separated text, so that it is read like any other table.

use std::io::{self, Cursor, Read};

use arrow_csv::WriterBuilder;
use arrow_schema::{DataType, Field, FieldRef, Schema};
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};

const TIMESTAMP: &str = "%Y-%m-%d %H:%M:%S%.3f";

pub struct ParquetText {
    batches: ParquetRecordBatchReader,
    has_begun: bool,
    text: Cursor<Vec<u8>>,
}

impl ParquetText {
    /// Columns of lists or records are left out. Times with a zone come as UTC, and say so, so no reader takes them for
    /// a local clock's.
    pub fn new(mut file: impl Read) -> io::Result<Self> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let bytes = Bytes::from(bytes);
        let stored = ArrowReaderMetadata::load(&bytes, ArrowReaderOptions::new())?;
        let in_utc = |field: &FieldRef| match field.data_type() {
            DataType::Timestamp(unit, Some(_)) => {
                Field::clone(field).with_data_type(DataType::Timestamp(*unit, Some("+00:00".into())))
            }
            _ => Field::clone(field),
        };
        let schema = Schema::new(Vec::from_iter(stored.schema().fields().iter().map(in_utc)));
        let options = ArrowReaderOptions::new().with_schema(schema.into());
        let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(bytes, options)?;
        let fields = builder.schema().fields().iter().enumerate();
        let flat = fields.filter(|(_, field)| !field.data_type().is_nested()).map(|(at, _)| at);
        let columns = ProjectionMask::roots(builder.parquet_schema(), flat);
        Ok(Self {
            batches: builder.with_projection(columns).build()?,
            has_begun: false,
            text: Cursor::default(),
        })
    }
}

impl Read for ParquetText {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.text.position() == self.text.get_ref().len() as u64 {
            let Some(batch) = self.batches.next() else { return Ok(0) };
            let style =
                WriterBuilder::new().with_header(!self.has_begun).with_timestamp_format(TIMESTAMP.into());
            let mut writer = style.with_timestamp_tz_format(format!("{TIMESTAMP} UTC")).build(Vec::new());
            batch.and_then(|batch| writer.write(&batch)).map_err(io::Error::other)?;
            (self.text, self.has_begun) = (Cursor::new(writer.into_inner()), true);
        }
        self.text.read(buffer)
    }
}
