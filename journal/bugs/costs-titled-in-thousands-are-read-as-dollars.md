# Costs under a title of `in thousands` were read as dollars

**Who found it.** Independent testing of a planner's tools.

**How it showed.** A ratio of 0.05 became 47.

**The cause.** Only demand and counts looked at a table's title.

**The fix.** Every table of an appraisal does, and so does `measure --zone-data`.

**The test.** `test_a_mistake_is_named_and_nothing_is_written`.

**The cost.** None.
