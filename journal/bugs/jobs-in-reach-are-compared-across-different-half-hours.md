# Jobs within reach were compared across different half-hours

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A project that made no skim slower was said to take 50,000 jobs out of a zone's reach.

**The cause.** Each case took its own busiest period, and two periods nearly tied.

**The fix.** Both take the base's busiest, among those that both have.

**The test.** `test_jobs_in_reach_are_compared_in_one_period`.

**The cost.** None.
