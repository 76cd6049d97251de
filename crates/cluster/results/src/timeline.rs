//! `timeline.parquet`: each worker's work, clock and memory as the run went on.

use std::error::Error as AnyError;
use std::io;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use tidewarp_telemetry::{TIMELINE_COLUMNS, TimelineRow};

use crate::{Error, Folder, Writer};

const FILE: &str = Folder::TIMELINE;

type Fallible<T> = Result<T, Box<dyn AnyError + Send + Sync>>;

impl Folder {
    /// Empty if there is no timeline yet.
    pub fn timeline(&self) -> Result<Vec<TimelineRow>, Error> {
        let rows = self.read(FILE)?.map_or(Ok(Vec::new()), decode);
        rows.map_err(io::Error::other).map_err(Error::at(&self.path().join(FILE)))
    }
}

impl Writer {
    pub fn write_timeline(&self, rows: &[TimelineRow]) -> Result<(), Error> {
        self.write(FILE, &encode(rows).map_err(io::Error::other).map_err(Error::at(&self.path().join(FILE)))?)
    }
}

fn encode(rows: &[TimelineRow]) -> Fallible<Vec<u8>> {
    let column = |index: usize| -> ArrayRef {
        let values =
            rows.iter().copied().map(|mut row| i64::try_from(*row.fields()[index]).unwrap_or(i64::MAX));
        Arc::new(Int64Array::from_iter_values(values))
    };
    let batch = RecordBatch::try_from_iter(TIMELINE_COLUMNS.iter().zip((0..).map(column)))?;
    let properties = WriterProperties::builder()
        .set_key_value_metadata(Some(vec![tidewarp_rows::version_metadata()]))
        .set_dictionary_enabled(false)
        .set_compression(Compression::ZSTD(ZstdLevel::default()));
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}

fn decode(bytes: Vec<u8>) -> Fallible<Vec<TimelineRow>> {
    let mut rows = Vec::new();
    for batch in tidewarp_rows::read_batches(bytes.into())? {
        let (batch, before) = (batch?, rows.len());
        rows.resize(before + batch.num_rows(), TimelineRow::default());
        for (index, name) in TIMELINE_COLUMNS.iter().enumerate() {
            // An earlier build wrote fewer columns.
            let Some(column) = batch.column_by_name(name) else { continue };
            let column = column.as_primitive_opt::<Int64Type>();
            let values = column.ok_or_else(|| format!("no integer column `{name}`"))?.values();
            rows[before..]
                .iter_mut()
                .zip(values)
                .for_each(|(row, &value)| *row.fields()[index] = value as u64);
        }
    }
    Ok(rows)
}
