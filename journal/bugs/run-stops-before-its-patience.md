# A run stopped before its patience was over

**Found by** independent testing of clients' records against the promises.

**How it showed.** A machine that a run needed was away for 20 s, came back, and left before a checkpoint. The run stopped 11 s later, with a patience of 30 s.

**The cause.** Only a checkpoint ended the count of time without room. Likewise a repair kept its count of time without pieces, even once it had found them.

**The fix.** An epoch on more machines ends the count too, unless it ends in a shortage itself. A repair that finds its pieces ends its count.

**The tests.** `each_absence_of_a_machine_that_has_the_room_is_waited_for_in_full` in `testing/simulator/tests/sim/patience.rs`. The repair's count has no test of its own.

**The cost.** None.
