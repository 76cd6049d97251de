# The import held a line of any length

**How it showed.** By reading: a small gzipped file can hold one line of many gigabytes, and the import would hold all of it.

**Cause.** Files are read line by line, with no bound.

**Fix.** A line of 512 MiB is refused, with its file and number.

**Test.** `a_line_is_not_read_without_end`, in `crates/models/traffic/import/tests/import/broken_input.rs`.

**Cost.** An XML file of that size with no line breaks has to be given some.

**Tried against it.** Short lines got past it: a quotation in a CSV file or a comment in XML that never ends, and a GeoJSON or YAML file,
were still held whole. The bound is now on all that is read for one row or element (`nor_is_anything_else_that_goes_on_for_many_lines`).
