# A day's counts with dates were refused

**Who found it.** Independent testing of the readers of files.

**How it showed.** The last row ended at the next midnight, and `validate` exited with 2.

**The cause.** Counts used the demand's reading of times, which allows one date in a table.

**The fix.** The date before a count's time tells its day, as a column of dates does. A count may end on the next day, and no later.

**The test.** `a_days_counts_are_judged_by_their_hours_or_not_by_hourly_standards`, in `crates/cli/tests/end_to_end/tallies.rs`.
