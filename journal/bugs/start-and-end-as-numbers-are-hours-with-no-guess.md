# Start and end as numbers are hours with no guess

**Who found it.** Independent testing of the importer.

**How it showed.** Fractions of a day were read as hours.

**The cause.** Spans bypassed the guess of a unit.

**The fix.** They are listed as a guess, and refused if all are under 2.

**The test.** `times_are_read_whole`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** None is known.
