# Daily counts passed a model that was 53% low

**Who found it.** Independent testing of a planning office's work.

**How it showed.** Every count passed, and `tag_links` was met.

**The cause.** The tolerance of 100 vehicles an hour was applied to the mean hour of a day.

**The fix.** A count of over six hours is not judged by the hourly standards, in a calibration either. The criteria on sums, screenlines and R² still judge it. [The options](../tallying-counts.md).

**The test.** `a_days_counts_are_judged_by_their_hours_or_not_by_hourly_standards`, in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** A file with only such counts leaves four criteria blank.
