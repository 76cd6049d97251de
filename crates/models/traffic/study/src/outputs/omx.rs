//! The Open Matrix format, version 0.2: square matrices in an HDF5 file.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use rust_hdf5::format::messages::filter::{FilterPipeline, apply_filters};
use rust_hdf5::{DatatypeMessage, H5Dataset, H5File, H5Group};

const VERSION: &[u8] = b"0.2";
const DEFLATION: u32 = 1;
const LOOKUP: &str = "zone";

pub struct OmxFile {
    file: H5File,
    data: H5Group,
    zones: u64,
}

impl OmxFile {
    /// The zones are given under the usual name, and under that of the demand's own lookup.
    pub fn create(path: &Path, lookup: Option<&str>, zones: &[i32]) -> Result<Self> {
        let file = H5File::create(path)?;
        file.set_attr_typed(
            "OMX_VERSION",
            DatatypeMessage::fixed_string(VERSION.len() as u32),
            VERSION.into(),
        )?;
        file.set_attr_array_numeric("SHAPE", &[zones.len() as i32; 2])?;
        let lookups = file.create_group("lookup")?;
        for name in [LOOKUP].into_iter().chain(lookup.filter(|name| *name != LOOKUP)) {
            lookups.new_dataset::<i32>().shape([zones.len() as u64]).create(name)?.write_raw(zones)?;
        }
        Ok(Self { data: file.create_group("data")?, file, zones: zones.len() as u64 })
    }

    /// One that was written so, for its rows to be [copied](Matrix::copy_rows).
    pub fn open(path: &Path) -> Result<H5File> {
        Ok(H5File::open(path)?)
    }

    /// Readers take only chunked datasets for matrices.
    pub fn add(&self, name: &str) -> Result<Matrix> {
        let matrix = self
            .data
            .new_dataset::<f32>()
            .shape([self.zones; 2])
            .chunk(&[1, self.zones])
            .shuffle_deflate(DEFLATION);
        Ok(Matrix(matrix.create(name)?, name.into()))
    }

    pub fn close(self) -> Result<()> {
        drop(self.data);
        Ok(self.file.close()?)
    }
}

/// With its name.
pub struct Matrix(H5Dataset, String);

impl Matrix {
    /// Shuffles and deflates a row, which any thread may do.
    pub fn pack_row(values: impl Iterator<Item = f32> + Clone) -> Result<Vec<u8>> {
        let shuffled =
            (0..size_of::<f32>()).flat_map(|byte| values.clone().map(move |it| it.to_le_bytes()[byte]));
        Ok(apply_filters(&FilterPipeline::deflate(DEFLATION), &Vec::from_iter(shuffled))?)
    }

    /// Takes them, packed as they are, from these matrices' namesakes in another file. Row goes after row, as when they were written.
    pub fn copy_rows(matrices: &[Self], from: &H5File, rows: Range<u64>) -> Result<()> {
        let namesakes = matrices.iter().map(|matrix| from.dataset(&format!("data/{}", matrix.1)));
        let namesakes = namesakes.collect::<Result<Vec<_>, _>>()?;
        for row in rows {
            for (matrix, namesake) in matrices.iter().zip(&namesakes) {
                matrix.write_row(row, &namesake.read_chunk_raw_at(&[row, 0])?.0)?;
            }
        }
        Ok(())
    }

    pub fn write_row(&self, row: u64, packed: &[u8]) -> Result<()> {
        Ok(self.0.write_chunk_raw_at(&[row, 0], packed, 0)?)
    }
}
