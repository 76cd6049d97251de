# The day of a morning study ends too soon

**Found by** independent testing of the traffic model. A closure cost 480 vehicle-hours, for 1,311.

**Cause.** The overtime was dropped if it would take in imported trips, though a day never drives those.

**Fix.** The overtime is always added. See [the design](../today-less-usual.md).

**Test.** `diversion::a_day_has_its_studys_trips_and_is_set_against_one_as_long`, in the end-to-end tests.

**Cost.** None.
