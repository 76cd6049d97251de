# A region passes its test, and freezes a drifting base

**Found by** independent testing of studies and verdicts. A region gave a settled saving of 213 hours, where the whole network gives 395.

**Cause.** Trips outside it could each gain 18 s by moving into a merge where its trips queue. One loading among all trips showed their gain of 2 hours, and not the harm.

**Fix.** [The test](../tested-regions.md) goes on for four iterations in which every trip may switch.

**Test.** `drawn::regions::a_region_is_left_if_other_trips_would_move_into_its_queue`.

**Cost.** The test takes five iterations of the whole network for each case, and not one.
