# Seeds that are stuck at different gaps get a verdict

**Found by** reading. It was not brought about on the real program.

**Cause.** A large gap is excused if it swings widely and the hours do not follow. The swing was taken over all seeds together, so two that stood still at 12% and 33% passed.

**Fix.** The gap must swing within one seed.

**Test.** `seeds_that_are_stuck_at_different_gaps_excuse_nothing`, in `study/src/standing.rs`.

**Cost.** None.
