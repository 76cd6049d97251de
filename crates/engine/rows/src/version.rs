//! The version of a Parquet file, which other readers ignore.

use parquet::file::metadata::{FileMetaData, KeyValue};
use tidewarp_format::PART;

use crate::RowsError;

const KEY: &str = "tidewarp.format";

/// It names the format and not the build, since a part's bytes must follow from its rows alone.
pub fn version_metadata() -> KeyValue {
    KeyValue::new(KEY.into(), PART.version.to_string())
}

/// Whether a file is of format 0.
pub fn has_no_version(parquet: &[u8]) -> bool {
    !parquet.windows(KEY.len()).rev().any(|bytes| bytes == KEY.as_bytes())
}

pub(crate) fn check(file: &FileMetaData) -> Result<(), RowsError> {
    let entry = file.key_value_metadata().into_iter().flatten().find(|entry| entry.key == KEY);
    let version = entry.and_then(|entry| entry.value.as_deref()).map_or(Ok(0), str::parse);
    PART.check(version.map_err(RowsError::parquet)?)
        .map_err(|error| RowsError::UnknownVersion(error.to_string()))
}
