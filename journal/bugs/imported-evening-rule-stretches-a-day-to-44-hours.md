# An imported evening rule stretches a day to 44 hours

**Found by** independent testing of the traffic model. A closure cost 3,657 vehicle-hours, for 357.

**Cause.** The project's last hours were taken from all the variations of the links that it changes.

**Fix.** They are the `to` of the project's own tables, of every kind. See [the design](../today-less-usual.md).

**Test.** `diversion::a_day_has_its_studys_trips_and_is_set_against_one_as_long`, in the end-to-end tests.

**Cost.** None.
