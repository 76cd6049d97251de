# A severity that combined others was added to its parts

**Who found it.** Independent testing of a planning office's work.

**How it showed.** `Fatal and injury` beside both its parts nearly doubled the benefit in crashes, and so did `KABCO`.

**The cause.** A total was known only by a few words.

**The fix.** A row is refused too if its name joins others', or if its rate is the sum of neighbours' and its cost lies among theirs. The cost tells a subtotal from round rates that happen to add up.

**The test.** `a_subtotal_is_known_by_its_figures_or_its_name`, and `round_rates_that_happen_to_add_up_are_no_subtotal`.

**The cost.** None.
