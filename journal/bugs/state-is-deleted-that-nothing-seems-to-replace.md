# The simulator missed that the watched run's state was replaced

**Who found it.** The simulator's seed 1280012381. A second reader confirmed from its narrative that the product was right.

**How it showed.** At `9ef12375` the checkpoint at 2601 was published, the record was lost 21 ms later, and the next named the checkpoint at 1711
while a slow disk was still tidying that away.

**The cause.** That of [seed 950082684](simulator-misses-that-state-was-replaced.md).

**The fix.** The same.

**The test.** The captured plan no longer took this path in 140 attempts. So `slow-agent-tidies-under-a-new-record` was aimed by hand, and fails with
the old checker.

**The cost.** None.
