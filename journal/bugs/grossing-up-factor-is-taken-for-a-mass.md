# A survey's grossing-up factor was taken for a mass

**Who found it.** An independent tester, who tried to break the fix that brought it in. No release had it.

**How it showed.** A list of 20 trips with a `gross_up_factor` of 25 was 20 trips.

**The cause.** `gross` and `t` were among the words that [mark a truck's weight](trucks-weight-in-tonnes-multiplies-its-trip.md).

**The fix.** `gross` no longer is, `t` is only as a unit, and a factor is never a mass. So such a column is asked about.

**The test.** `many_cases_blank_subtotals_and_units_in_a_title_are_not_passed_over` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.
