# A project's table was read at another scale than the study's

**Who found it.** Independent testing of a planner's work.

**How it showed.** With `scale = 1.08` in the import's `demand.toml`, the study's own table dropped 7% of the trips as `--project-demand`. A widening saved 165 hours for a true 130, with no warning.

**The cause.** The scenario noted only the import's options, and the totals were within the tenth that a guard allowed.

**The fix.** The import [saves its tables and their reading](../responding-demand.md#reading-it-as-the-imports-was). A project's table is read likewise, and only the difference is rounded.

**The test.** `only_the_cells_that_differ_change_their_trips_however_the_imported_table_was_read`.

**The cost.** A file of about 10 bytes a cell, beside the import and in its study. A calibrated study needs `--base-demand`.
