# A column with forty values escapes the check

**Who found it.** Independent testing of planners' tables.

**How it showed.** 52 weeks were driven at once. So was a database's blank subtotal, beside its parts.

**The cause, as it was.** A column with so many values was taken for ids, and a blank was no value.

**The fix.** Many values are labels if they come again for each pair. Blank rows that add up to the others are asked about.

**The test.** `many_cases_blank_subtotals_and_units_in_a_title_are_not_passed_over` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** Two bytes for each unread cell of a table of pairs.
