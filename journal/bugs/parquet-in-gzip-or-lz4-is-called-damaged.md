# An intact Parquet table in gzip, lz4 or brotli is called damaged

**Who found it.** Independent testing of the importers under stress.

**How it showed.** Plain use, such as pandas' `to_parquet(compression="gzip")`. In 6 of 6 tries, two for each codec. The same table in snappy or zstd gives its 4,466 trips.

**The cause, as it was.** The `parquet` crate is built without `flate2`, `lz4` and `brotli`. Every error of `ParquetText`, in `formats/table/parquet_text.rs`, gets the advice for damage. A dictionary-encoded timestamp with a named zone is blamed in the same way, since `in_utc` does not look inside dictionaries.

**The fix.** The library's gzip, Brotli and LZ4 are turned on. A dictionary is read as its values, so its timestamps are treated as any others.

**The test.** `parquet_is_read_in_every_usual_compression` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** Five more crates are compiled.
