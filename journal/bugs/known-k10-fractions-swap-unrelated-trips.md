# Fractions in a project's table swapped unrelated trips

**Who found it.** Independent testing of a planning office's work.

**How it showed.** One cell gained 20.5 trips, and the comparison added 175 and dropped 155.

**The cause.** The table was rounded by its own running total.

**The fix.** That of [a table at another scale](projects-table-is-read-at-another-scale.md), which was made before this reproducer was run again. Only the difference is rounded.

**The test.** `only_the_cells_that_differ_change_their_trips_however_the_imported_table_was_read`.

**The cost.** That of the same fix.
