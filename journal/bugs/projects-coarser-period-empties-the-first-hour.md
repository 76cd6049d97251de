# A project's coarser period emptied a pair's first hour

**Found by** independent testing of a planner's commands.

**How it showed.** One pair was given for 07:00-09:00 and another for 07:00-08:00. All the first pair's trips of that hour moved into the next.

**Cause.** The base's volumes were shared among the periods that the project's table had for any pair of the class.

**Fix.** They are shared among those that it has for their own pair. The rest is cut to the times of which the table speaks.

**Test.** `a_pair_keeps_its_trips_however_it_and_other_pairs_divide_the_hours`, in `crates/models/traffic/import/tests/import/other_demands.rs`.

**Cost.** The project's cells are sorted once more.
