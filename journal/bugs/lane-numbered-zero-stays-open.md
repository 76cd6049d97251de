# Lane numbered zero stays open

**Who found it.** Independent testing of the importer.

**How it showed.** A dropped reversible lane stayed open: 120 s for 1,020.

**The cause.** 0 counted as a number like any other, and uncounted lanes were taken from whichever were left.

**The fix.** A change to 0 drops the lane, and the uncounted lanes are the same at all times.

**The test.** `a_lane_that_is_dropped_takes_only_its_own_capacity`, in `crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** None is known.
