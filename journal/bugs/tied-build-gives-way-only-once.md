# A build that tied gave way only once, though the other was getting on (partly open)

**How it showed.** In seed 130509286 two hosts ran each build. Those with a run's pieces lost office more than once on a slow network, and the others then stopped the run for a missing manifest. Nothing was lost.

**The cause.** A coordinator gives way to an equal once until it has helped to save a checkpoint. It never helps with another build's.

**The fix.** It also gets its turn back if the record shows a new manifest of a started run when it next takes office.

**The test.** `a_build_that_ties_gives_way_again_if_the_other_has_got_on_meanwhile` in `testing/simulator/tests/sim/upgrades.rs`.

**The cost.** None seen.

**What is open.** If the other build's hosts have a fault of their own through all their turns, the run is stopped even though they are well again by then. So it is if they spent their turns on a run ahead in the queue, which they could not start, as in seed 161030439. Seed 164020680 ends in the same stop. To give way without limit would let two builds that
are both stuck take turns for ever. A last turn just before the stop has not been tried, and would treble the wait. `a_build_that_ties_waits_for_the_other_to_get_over_a_fault`, among the simulator's tests, was expected to fail while the bug was open.

**Tried against it.** At `442a910`, 277 variants of the two cases had up to three more faults or commands. Three ended in the same needless stop as the open case, and do so with `04323e0` too. None ended in a hang.
