# Weighted trips all leave in one instant

**Who found it.** Independent testing of the importer.

**How it showed.** All 200 vehicles of a row left in one millisecond.

**The cause.** Only round times stood for a slice.

**The fix.** Other times stand for 4 s for each trip of the largest row, up to 15 minutes, as a guess.

**The test.** `times_are_read_whole`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** Such a table's rows of one trip may leave that much later too.
