# A road to a place that was cut off got no verdict

**Found by** a review of the documented limits. [An earlier fix](comparison-leaves-out-trips-that-a-project-connects.md) only withheld the verdict.

**Cause.** No run could drive a trip that the import had skipped.

**Fix.** [The project's case gains those trips](../trips-with-no-way.md), and the verdict is of all the others.

**Test.** `verdicts::a_project_that_connects_skipped_trips_is_not_judged_without_them`, against a calculation by hand.

**Cost.** One more run for each seed, and such a project is never judged in a region. The unreleased `network.bin` 10 has 28 bytes for each kind of skipped trip, where it had 24.
