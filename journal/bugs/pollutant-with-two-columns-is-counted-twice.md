# A pollutant with two columns was counted twice

**Who found it.** Independent testing of a planning office's work.

**How it showed.** With a column for each unit, emissions were worth 1,471,020 for a true 735,460.

**The cause.** Nothing checked that the pollutants' names differ.

**The fix.** The second column is refused, by `measure` too. So is a price for `co2e` beside one for `co2`.

**The test.** `test_a_mistake_is_named_and_nothing_is_written`. `test_a_gas_is_not_priced_beside_the_total_that_includes_it`.

**The cost.** None.
