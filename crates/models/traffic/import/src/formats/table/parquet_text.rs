//! A Parquet file as comma-separated text, so that it is read like any other table.

use std::io::{self, Cursor, Read};

use arrow_csv::WriterBuilder;
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};

/// The clock's time, with no zone.
const TIMESTAMP: &str = "%Y-%m-%d %H:%M:%S%.3f";

pub struct ParquetText {
    batches: ParquetRecordBatchReader,
    has_begun: bool,
    text: Cursor<Vec<u8>>,
}

impl ParquetText {
    /// Columns of lists or records are left out.
    pub fn new(mut file: impl Read) -> io::Result<Self> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let builder = ParquetRecordBatchReaderBuilder::try_new(Bytes::from(bytes))?;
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
            let mut writer = style.with_timestamp_tz_format(TIMESTAMP.into()).build(Vec::new());
            batch.and_then(|batch| writer.write(&batch)).map_err(io::Error::other)?;
            (self.text, self.has_begun) = (Cursor::new(writer.into_inner()), true);
        }
        self.text.read(buffer)
    }
}
