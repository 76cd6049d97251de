# Hours that a project's profile emptied were still driven

**Who found it.** Independent testing of a planner's tools.

**How it showed.** `profile = [0, 2, 2]` in place of `[1, 2, 1]` made 750 trips of 600.

**The cause.** A profile keeps no part with a weight of 0, so the table seemed to lack that hour.

**The fix.** A period whose profile has a 0 counts as stated in full.

**The test.** `a_profile_that_empties_an_hour_moves_its_trips`.

**The cost.** None.
