# Counts with a small number beside them are refused

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** A column `truck_pct` was said to tell when the counts were made.

**The cause.** Any column of whole numbers up to 24 was taken for hours.

**The fix.** Headings of shares, areas, routes and other attributes are known not to be hours. `dow` names an occasion, and `NB` is `Northbound`. Deleting the guess was tried, and undone: it would bring back [a wrong answer](counts-hour-under-an-unknown-heading-is-passed-over.md).

**The test.** `a_remark_or_a_further_column_changes_no_count`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** Small numbers under an unknown heading are still refused.
