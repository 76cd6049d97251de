# A truck's weight in tonnes multiplies its trip

**Who found it.** Independent testing of planners' tables.

**How it showed.** 100 trucks became 1,740.

**The cause, as it was.** No unit of mass was known, so the heading was the key `weight`.

**The fix.** A column with such a unit is no weight of a survey.

**The test.** `many_cases_blank_subtotals_and_units_in_a_title_are_not_passed_over` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None.
