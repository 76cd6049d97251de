# One hour of zeros in a table for the morning ended the evening's trips

**Who found it.** Independent testing of a planner's tools.

**How it showed.** 100 trips moved from 06:00 to 07:00, and the 100 of 16:00 were dropped too.

**The cause.** The reader noted only that some period was empty, so the table was taken to cover all the base's times.

**The fix.** It notes which periods those are.

**The test.** `each_class_keeps_the_hours_that_a_table_lacks_and_loses_those_that_it_sets_to_zero`.

**The cost.** None. Zeros in a period that is given only as a number still make the table cover all times.
