# A Parquet table that fails its own checksum is imported

**Who found it.** Independent testing of the importers under stress.

**How it showed.** A rare fault. A table that was written with page checksums, and no compression, decays or is copied wrongly. In 2 of 2 tries, and in the second case. The intact file gives 4,466 trips.

**The cause, as it was.** The `parquet` crate is built without its `crc` feature, so `ParquetText` in `formats/table/parquet_text.rs` never checks a page.

**The fix.** The library's `crc` feature is turned on.

**The test.** `a_page_of_parquet_that_fails_its_checksum_is_refused` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** A checksum for each page that has one.
