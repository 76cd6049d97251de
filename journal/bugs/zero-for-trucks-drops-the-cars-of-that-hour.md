# A zero for the trucks dropped the cars of that hour

**Who found it.** Independent testing of the fixes to the appraisal and to a project's tables.

**How it showed.** A table with no noon row of cars, and a 0 for the trucks then, dropped 240 trips for 40.

**The cause.** An empty period had no class. Nor was a class's zero seen where the periods are columns or separate files, so those trips stayed.

**The fix.** The reader notes each class and time that has only zeros, whichever of the rows, the columns or the list gives them.

**The test.** `a_zero_ends_one_class_in_one_hour_in_every_form_of_table`, and the draws of `each_class_keeps_the_hours_that_a_table_lacks_and_loses_those_that_it_sets_to_zero`.

**The cost.** One more look-up for each figure of a project's table.
