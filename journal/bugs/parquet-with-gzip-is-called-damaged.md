# A Parquet file that is compressed with gzip, Brotli or LZ4 is called damaged

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Pandas writes the demand with `compression="gzip"`. The import exits with 2.

**The cause, as it was.** The crate `parquet` is built without `flate2`, `brotli` and `lz4`, as its own error says. Snappy and zstd work.

**The fix.** The library's gzip, Brotli and LZ4 are turned on.

**The test.** `parquet_is_read_in_every_usual_compression` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** Five more crates are compiled.
