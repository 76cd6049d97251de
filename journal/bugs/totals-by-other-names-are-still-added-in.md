# Totals by other names were still added in

**Who found it.** An independent tester, who looked for second cases of a fixed bug.

**How it showed.** A count whose day was `All` or blank made a mean of 600 for 450, and `Total project capital cost` doubled a cost. Sound items such as `High Street` and `Provisional sum` were refused.

**The cause.** Both checks went by single words.

**The fix.** A row with such a name is a total if it is the sum of the others. A level of an estimate must be all that its cell says.

**The test.** `a_road_is_counted_once_whatever_its_days_stations_and_classes_are_called` in `crates/cli/tests/end_to_end/tallies.rs`, and the mistakes in `python/tests/test_appraisal.py`.
