# The GEH of the sum of all counts grew with the number of rows

**Who found it.** Independent testing of a planning office's work.

**How it showed.** The same hour's traffic gave 3.03 by hours, 6.07 by quarter-hours, and 6.78 on five days.

**The cause.** Each row became an hourly rate, and the rates were added.

**The fix.** Counts are put together in [one way](../tallying-counts.md), and the sum has each road once, at its mean hourly flow.

**The test.** `the_same_traffic_meets_the_same_criteria_in_any_shape`, in `crates/cli/tests/end_to_end/tallies.rs`.
