# An appraisal has no private tolls, and no rate for carbon

**Who found it.** A review of the design, from memory of both rules.

**How it showed.** TAG's ratio took all tolls off the costs, and US DOT's had one rate for carbon too.

**The cause, as it was.** Nothing could state who gets the tolls, or a second rate.

**The fix.** `toll_collector` and `carbon_discount_rate` state them. Neither can have a right default: the first is a fact about the project, and the second differs between editions. The full texts were still not at hand.

**The test.** `test_drawn_inputs_give_the_oracles_figures` in `python/tests/test_appraisal.py` draws both.

**The cost.** None.
