# Hours that a project's table lacked were dropped

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A table of the two peaks ended the 400 trips at noon, and a lane that moved no traffic saved 875,757 in crashes.

**The cause.** A table was taken to speak of all its classes from its first time to its last.

**The fix.** Each class has its own periods, and those in which the table states a zero. A list of single trips has gaps by chance, so it lacks only a long one in which the study has many trips.

**The test.** `each_class_keeps_the_hours_that_a_table_lacks_and_loses_those_that_it_sets_to_zero`, and `a_list_of_trips_lacks_only_a_long_time_in_which_the_study_has_many`.

**The cost.** None.
