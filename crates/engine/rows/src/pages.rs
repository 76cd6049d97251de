//! One column of a part, as Parquet pages.
//!
//! The bytes are those of the library's own column writer, which takes several times as long (`journal/rows.md`). The library
//! still writes every header and the footer.

use bytes::Bytes;
use multiversion::multiversion;
use parquet::basic::{Compression, Encoding, PageType, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, OffsetIndexBuilder, PageEncodingStats};
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;
use tidewarp_model::ColumnKind;
use zstd::bulk::Compressor;

use crate::bits::{self, width_of};

pub const ROWS_IN_A_PAGE: usize = 65_536;
const MINIBLOCKS: usize = 4;

pub struct Pages {
    kind: ColumnKind,
    /// Of the page in hand: its bytes so far, and the values that it has yet to encode. Deltas need the one before those too.
    plain: Vec<u8>,
    waiting: Vec<u64>,
    chunk: TrackedWrite<Vec<u8>>,
    index: OffsetIndexBuilder,
    rows: usize,
    uncompressed_bytes: usize,
}

impl Pages {
    pub fn new(kind: ColumnKind) -> Self {
        let (plain, waiting, index) = Default::default();
        Self {
            kind,
            plain,
            waiting,
            chunk: TrackedWrite::new(Vec::new()),
            index,
            rows: 0,
            uncompressed_bytes: 0,
        }
    }

    pub fn compressor() -> Result<Compressor<'static>> {
        Ok(Compressor::new(ZstdLevel::default().compression_level())?)
    }

    /// Adds values to a page that will have so many rows. All but a page's last values must come in eights.
    pub fn add(&mut self, values: &[u64], rows_in_page: usize) {
        let out = &mut self.plain;
        match self.kind {
            ColumnKind::F64 => out.extend(values.iter().flat_map(|value| value.to_le_bytes())),
            ColumnKind::Bool => {
                self.waiting.extend(values.iter().map(|&value| u64::from(value != 0)));
                bits::pack(&self.waiting, 0, 1, values.len().div_ceil(8), out);
                self.waiting.clear();
            }
            kind => {
                let (is_narrow, block) =
                    (kind == ColumnKind::U32, MINIBLOCKS * miniblock(kind == ColumnKind::U32));
                if out.is_empty() {
                    [block, MINIBLOCKS, rows_in_page].into_iter().for_each(|it| unsigned(it as u64, out));
                    signed(if is_narrow { (values[0] as i32).into() } else { values[0] as i64 }, out);
                }
                self.waiting.extend_from_slice(values);
                let whole = (self.waiting.len() - 1) / block * block;
                (0..whole)
                    .step_by(block)
                    .for_each(|at| deltas(&self.waiting[at..=at + block], is_narrow, out));
                self.waiting.drain(..whole);
            }
        }
    }

    pub fn end_page(&mut self, rows: usize, compressor: &mut Compressor) -> Result<()> {
        if self.waiting.len() > 1 {
            deltas(&self.waiting, self.kind == ColumnKind::U32, &mut self.plain);
        }
        let page = Page::DataPage {
            buf: compressor.compress(&self.plain)?.into(),
            num_values: rows as u32,
            encoding: self.encoding(),
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let page = CompressedPage::new(page, self.plain.len());
        let written = SerializedPageWriter::new(&mut self.chunk).write_page(page)?;
        self.index.append_row_count(rows as i64);
        self.index.append_offset_and_size(written.offset as i64, written.compressed_size as i32);
        self.rows += rows;
        self.uncompressed_bytes += written.uncompressed_size;
        self.plain.clear();
        self.waiting.clear();
        Ok(())
    }

    pub fn close(
        self,
        column: ColumnDescPtr,
        statistics: Option<Statistics>,
    ) -> Result<(Bytes, ColumnCloseResult)> {
        let (encoding, count) = (self.encoding(), self.rows.div_ceil(ROWS_IN_A_PAGE) as i32);
        let bytes = Bytes::from(self.chunk.into_inner()?);
        let mut metadata = ColumnChunkMetaData::builder(column)
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_encodings(vec![encoding])
            .set_page_encoding_stats(vec![PageEncodingStats {
                page_type: PageType::DATA_PAGE,
                encoding,
                count,
            }])
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(self.uncompressed_bytes as i64)
            .set_num_values(self.rows as i64);
        if let Some(statistics) = statistics {
            metadata = metadata.set_statistics(statistics);
        }
        let closed = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: self.rows as u64,
            metadata: metadata.build()?,
            bloom_filter: None,
            column_index: None,
            offset_index: Some(self.index.build()),
        };
        Ok((bytes, closed))
    }

    fn encoding(&self) -> Encoding {
        match self.kind {
            ColumnKind::Bool | ColumnKind::F64 => Encoding::PLAIN,
            _ => Encoding::DELTA_BINARY_PACKED,
        }
    }
}

fn miniblock(is_narrow: bool) -> usize {
    if is_narrow { 32 } else { 64 }
}

/// Appends one block of the differences between these values, which wrap at 32 bits if they are narrow.
#[multiversion(targets("x86_64+avx2"))]
fn deltas(values: &[u64], is_narrow: bool, out: &mut Vec<u8>) {
    if is_narrow {
        deltas_as::<_, 32>(values, |difference| difference as i32, out);
    } else {
        deltas_as::<_, 64>(values, |difference| difference as i64, out);
    }
}

#[inline(always)]
fn deltas_as<Delta: Copy + Ord + Into<i64>, const MINIBLOCK: usize>(
    values: &[u64],
    wrap: impl Fn(u64) -> Delta,
    out: &mut Vec<u8>,
) {
    let (mut miniblocks, count) = ([[wrap(0); MINIBLOCK]; MINIBLOCKS], values.len() - 1);
    let (deltas, padding) = miniblocks.as_flattened_mut().split_at_mut(count);
    for ((delta, value), before) in deltas.iter_mut().zip(&values[1..]).zip(values) {
        *delta = wrap(value.wrapping_sub(*before));
    }
    let least = deltas.iter().copied().fold(deltas[0], Ord::min);
    padding.fill(least);
    let word = |delta: Delta| delta.into() as u64;
    signed(least.into(), out);
    let widths = out.len();
    out.extend([0; MINIBLOCKS]);
    for (number, deltas) in miniblocks.iter().enumerate() {
        let width = width_of(word(deltas.iter().copied().fold(least, Ord::max)).wrapping_sub(word(least)));
        out[widths + number] = width as u8;
        let mut words = [0; MINIBLOCK];
        words.iter_mut().zip(deltas).for_each(|(wide, &delta)| *wide = word(delta));
        bits::pack(&words, word(least), width, MINIBLOCK / 8 * width, out);
    }
}

fn signed(value: i64, out: &mut Vec<u8>) {
    unsigned((value << 1 ^ value >> 63) as u64, out);
}

fn unsigned(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}
