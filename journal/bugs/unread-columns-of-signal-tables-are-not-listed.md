# Unread columns of signal tables are not listed

**Who found it.** Independent testing of the importer.

**How it showed.** An evening plan held in the morning.

**The cause.** Its reader never listed the other columns.

**The fix.** The table does that itself. `start_time` and `end_time` are read.

**The test.** `no_heading_unit_or_cell_is_passed_over_in_silence`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** None is known.
