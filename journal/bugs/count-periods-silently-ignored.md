# Counts lost their periods under other headings

**How it showed.** Counts of a quarter of an hour, headed `From,To`, were set against the whole run.

**Cause.** Only `from` and `to` were read, and any other column was passed over.

**Fix.** Headings are read in any case, with `start`, `end` and their like. Without such columns, one whose name or cells look
like times is refused.

**Test.** `counts_keep_their_periods_under_any_usual_heading_or_are_refused`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Tried against it.** Periods under `from_s` and `to_s` or `HR`, and cells such as `AM` or `0715_0730`, got past the fix, and are now
refused. The fix also refused sound files with `start_node` or `travel_time`, which are read again. The test has these cases. Bare
numbers under a heading that gives no hint of time are still passed over.

**Tried again.** A column `bin_id` was taken for a place, and hours under `stunde` were passed over. Both are refused now: the second
because its numbers tell apart the rows of one link. With one row for each link, such a column was [mended later](counts-hour-under-an-unknown-heading-is-passed-over.md). The test was seen to fail with either
of the two undone.
