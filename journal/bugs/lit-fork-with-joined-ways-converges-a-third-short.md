# A fork with a signal, whose ways many join, converged a third short

**Who found it.** Trials of the fix for [arrows on both ways](lit-fork-with-arrows-converges-a-third-short.md).

**How it showed.** On that bug's roads, 300 trips join each way at its signal. The study converged with 275 hours, and 256 of the fork's drivers on the longer way. `9ef12375` gives 403 hours. It now has 405, and none there.

**The cause.** A fork that passed for one of a grid got all of [sparing choice](../sparing-choice.md), and so the impatience that is meant for locked links. After a minute in a moving queue, drivers took a way that they could see was slower.
The earlier fixes had only narrowed which forks pass for that.

**The fix.** Drivers grow impatient only where the whole study has sparing choice. There, such a fork still has this fault.

**What was tried.** Four of ten variants had 245 to 282 hours for 397 to 416, and the fix mends all four. So did counting joined ways as meeting, which would have left the cause.
Dropping the 30 s of standing before a long exit as well changed nothing. Six grids with arrows kept their gaps and hours with the fix.

**The test.** `drawn::true_gaps::so_has_one_with_a_signal_at_the_fork_and_many_who_join_both_ways`.

**The cost.** Such studies have other digests.
