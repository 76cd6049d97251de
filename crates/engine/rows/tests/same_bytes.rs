//! Releases made parts with the Parquet library's writer, and `verify` and `resume` must get the same bytes from the same rows.

use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, UInt32Array, UInt64Array};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use tidewarp_model::ColumnKind::{Bool, F64, I64, U32, U64};
use tidewarp_model::Table;
use tidewarp_model::hash::mix;
use tidewarp_rows::{encode_part, schema, version_metadata};

type Row = [u64; 7];

fn as_released(table: &Table, rows: &[Row]) -> Vec<u8> {
    let mut properties = WriterProperties::builder()
        .set_created_by("tidewarp".into())
        .set_key_value_metadata(Some(vec![version_metadata()]))
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_dictionary_enabled(false)
        .set_write_batch_size(8192)
        .set_data_page_row_count_limit(65_536)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled("time".into(), EnabledStatistics::Chunk);
    for name in ["time", "lp", "b", "c", "d"] {
        properties = properties.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
    }
    let options =
        ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(Vec::new(), schema(table), options).unwrap();
    for rows in rows.chunks(8192) {
        let column = |field: usize| rows.iter().map(move |row| row[field]);
        let arrays: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from_iter_values(column(0).map(|word| word as i64))),
            Arc::new(UInt32Array::from_iter_values(column(1).map(|word| word as u32))),
            Arc::new(BooleanArray::new(column(2).map(|word| word != 0).collect(), None)),
            Arc::new(UInt32Array::from_iter_values(column(3).map(|word| word as u32))),
            Arc::new(UInt64Array::from_iter_values(column(4))),
            Arc::new(Int64Array::from_iter_values(column(5).map(|word| word as i64))),
            Arc::new(Float64Array::from_iter_values(column(6).map(f64::from_bits))),
        ];
        writer.write(&RecordBatch::try_new(schema(table), arrays).unwrap()).unwrap();
    }
    writer.into_inner().unwrap()
}

#[test]
fn a_part_has_the_bytes_that_the_librarys_writer_gives() {
    let table = Table::new("all", &[("a", Bool), ("b", U32), ("c", U64), ("d", I64), ("e", F64)]);
    let borders = [1 << 10, 1 << 11, 1 << 16, 1 << 17].into_iter().flat_map(|rows| rows - 1..rows + 3);
    for count in (0..600).chain(borders).chain([(1 << 20) + 70_000]) {
        // Every width of value comes up, for long enough to fill a block, and so do extremes that wrap.
        let rows = Vec::from_iter((0..count).map(|row: u64| {
            let word = mix(row ^ count << 32).unbounded_shr(((count + row / 700) % 65) as u32);
            let extreme = [0, u64::MAX, 1 << 63, 1 << 31, word][(mix(row) % 5) as usize];
            let (narrow, wide) = if count % 3 == 0 { (extreme, word) } else { (word, extreme) };
            [word.wrapping_add(row), row / 3, word & 3, narrow & 0xffff_ffff, wide, !word, word]
        }));
        let part = encode_part(&table, rows.as_flattened()).unwrap();
        assert!(part.parquet == as_released(&table, &rows), "with {count} rows");
    }
}
