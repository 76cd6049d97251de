# The import held a line of any length

**How it showed.** By reading: a small gzipped file can hold one line of many gigabytes, and the import would hold all of it.

**Cause.** Files are read line by line, with no bound.

**Fix.** A line of 512 MiB is refused, with its file and number.

**Test.** `a_line_is_not_read_without_end`, in `crates/models/traffic/import/tests/import/broken_input.rs`.

**Cost.** An XML file of that size with no line breaks has to be given some.
