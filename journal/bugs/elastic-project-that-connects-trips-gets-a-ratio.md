# A project that connected trips got a ratio with elastic demand

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A causeway got -0.79, since the island's trips were charged for their distance and gained nothing. A region with no maps got a ratio too.

**The cause.** The appraisal had a partial copy of a verdict, and inferred such trips from other figures.

**The fix.** `Judged::read` gives it the verdict's own type, with any objection to pricing it. That reads the number of connected trips from what the folder was asked, so it holds for stored folders too.

**The test.** `test_a_project_that_connects_trips_has_no_ratio`.

**The cost.** The appraisal's crate is compiled after the study's.
