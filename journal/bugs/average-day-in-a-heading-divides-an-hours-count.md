# Average day in a heading divides an hour's count

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** An hour's counts under `Count (average day)` were divided by 24, and `calibrate` cut 600 trips to 300.

**The cause.** Any word in brackets was taken for a unit, even in a remark.

**The fix.** Among unknown words, `day` and `hour` are no units, and nor is the letter of `Option D` or the plural of `Count(s)`. A daily count is never scaled to part of a day.

**The test.** `a_remark_or_a_further_column_changes_no_count`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** `count (daily average)` beside a shorter period is refused. With no period, `(average day)` is only listed as not used.
