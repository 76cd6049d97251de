# A closure until midnight is waited out

**Found by** independent testing of the traffic model. It cost about 8,300 vehicle-hours, for 8.

**Cause.** A closure was for good if it reached the run's end, which was put two hours after the closure's.

**Fix.** It is for good if it reaches midnight, or the end that a usual day has. See [the design](../today-less-usual.md).

**Test.** `drawn::days::a_closure_that_outlasts_the_day_is_one_for_good`, in the end-to-end tests.

**Cost.** Edition 5.
