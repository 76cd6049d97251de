# A draft ignores columns whose heading is repeated

**Who found it.** Independent testing of planners' tables.

**How it showed.** Under `AM,AM,PM,PM` and `Car,HGV,Car,HGV`, the draft dropped the evening.

**The cause, as it was.** The upper row was taken for a title, so the later columns seemed to repeat the first.

**The fix.** If the row above tells repeated headings apart, each takes its part of it. Merged cells are allowed for.

**The test.** `a_heading_of_two_rows_tells_repeated_columns_apart` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** A statement that named such a column as `column 5` is refused, and needs the new name.
