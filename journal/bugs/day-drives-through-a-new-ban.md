# A day drives through a new ban

**Found by** independent testing of the traffic model. All 100 trucks crossed a barred link, and none was counted.

**Cause.** "No way round" and "no need" were one answer, and nothing else stopped a vehicle.

**Fix.** A new ban holds a vehicle as a closure does, at the stop line or at its origin. A vehicle carries the beginning of any longer ban that it has driven, so no new route completes one. See [the design](../today-less-usual.md).

**Test.** `drawn::days::nobody_breaks_a_new_ban_or_arrives_elsewhere`, in the end-to-end tests.

**Cost.** Edition 5.
