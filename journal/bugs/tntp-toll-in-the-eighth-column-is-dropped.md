# A TNTP column headed `toll` is dropped in silence if the file has no column of speeds

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A file of links whose heading ends `b power toll link_type`. Nobody pays. With a column of speeds before it, 100 cars pay 250.

**The cause, as it was.** `Columns::find` in `import/src/formats/tntp/columns.rs` checks only those three names among the first eight.

**The fix.** A heading with `toll` among the first eight columns is refused, as one with `lanes` there is.

**The test.** `a_column_of_tolls_is_not_taken_for_speeds` in `crates/models/traffic/import/tests/import/tntp.rs`.

**The cost.** Such a file needs a column of speeds.
