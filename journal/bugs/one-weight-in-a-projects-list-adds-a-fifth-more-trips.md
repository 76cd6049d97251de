# One weight in a project's list added a fifth more trips

**Found by** independent testing of a planner's commands.

**How it showed.** A weighted list of 2,500 trips with two more in its largest row gave 3,038.

**Cause.** A row's trips are spread over a time that follows from the list's largest row. So every period of the project's list differed from the base's, whose rows were cut into slivers. A sliver gains its whole difference, but can lose only the trips that happen to lie in it.

**Fix.** A row of a list is known by its start alone, and is never cut.

**Test.** `a_weighted_list_changes_by_just_the_rows_that_differ`, in `crates/models/traffic/import/tests/import/other_demands.rs`, on drawn lists.

**Cost.** None that was timed.
