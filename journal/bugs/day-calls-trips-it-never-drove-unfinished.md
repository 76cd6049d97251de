# A day calls trips unfinished that it never drove

**Found by** independent testing of the traffic model. With a later `end`, 1,000 trips that had no rows were said to be unfinished.

**Cause.** Imported trips were counted up to the day's `end`, but a day drives the study's plans.

**Fix.** They are counted in the study's scenario, and the warning says which `end` leaves them out. See [the design](../today-less-usual.md).

**Test.** `diversion::a_day_has_its_studys_trips_and_is_set_against_one_as_long`, in the end-to-end tests.

**Cost.** None.
