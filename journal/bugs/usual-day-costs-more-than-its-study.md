# A usual day costs more than its study

**Found by** independent testing of the traffic model. A day with no project was said to cost 42.7 vehicle-hours more.

**Cause.** The study's hours stopped at its `end`, and the day's two hours later.

**Fix.** Where the study left trips unfinished or had other rules, the day is set against the same day without its surprise. See [the design](../today-less-usual.md).

**Test.** `diversion::a_day_has_its_studys_trips_and_is_set_against_one_as_long`, in the end-to-end tests.

**Cost.** A second run in those cases.
