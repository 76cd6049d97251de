# A small Parquet file panics or aborts the import

**Who found it.** Independent testing of the importers under stress.

**How it showed.** One zeroed byte in a page gave a panic, and a valid file of 1.2 kB that repeated a note of 4 MiB took gigabytes. Four of about 870 uncompressed files with one damaged byte panicked. The long note aborted in 2 of 2 tries. The intact files and a short note exit with 2 or 0.

**The cause, as it was.** `ParquetText::read`, in `formats/table/parquet_text.rs`, does not catch the decoder's panics. It also decodes and prints 1,024 rows of every flat column at once, before any limit on a row's length can act.

**The fix.** A panic of the decoder is reported as damage. Texts are decoded as views, which share the bytes of a repeated one, and are spelt out about a MiB at a time.

**The test.** `no_damaged_byte_of_parquet_causes_a_panic` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** The decoder's own words about its panic are still printed before the refusal.
