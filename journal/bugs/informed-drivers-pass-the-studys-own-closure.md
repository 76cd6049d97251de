# Informed drivers pass the queue at the study's own closure

**Found by** a developer, who tried other usual days after [the redesign](../today-less-usual.md). A day with no surprise took 124 vehicle-hours with everyone informed, and its study 205.

**Cause.** Informed drivers passed those who wait for any shut link. In a study nobody does, so the gain was credited to the project.

**Fix.** They pass only at a new closure.

**Test.** `drawn::days::being_informed_gains_nothing_at_the_studys_own_closure`, in the end-to-end tests.

**Cost.** Edition 5.
