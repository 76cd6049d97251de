# A region passes its test, and freezes a drifting base

**Found by** independent testing of studies and verdicts. A region gave a settled saving of 213 hours, where the whole network gives 395.

**Cause.** Trips outside it could each gain 18 s by moving into a merge where its trips queue. One loading among all trips showed their gain of 2 hours, and not the harm.

**Fix.** A region has every trip that [would come into it if its roads were empty](../regions.md#which-trips). At first [its test](../tested-regions.md) went on for four iterations in which every trip could switch.

**Test.** `drawn::regions::it_has_the_trips_that_would_move_into_its_queue`.

**Cost.** A search for each trip that passes near the region, when it is drawn.
