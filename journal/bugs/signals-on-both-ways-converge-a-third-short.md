# Signals on both ways made a study converge a third short

**Who found it.** Independent testing of traffic.

**How it showed.** It converged with 254 hours, where there are 389 by hand. It now has 392.

**The cause.** Signals on two ways took the choice from a fork's drivers. That was meant for grids. A side street was enough to hide that the ways meet.

**The fix.** A fork loses its choice only if it has a signal itself, and no two ways that few others join meet in its sight. The busy grid's gaps are as they were, in all of eight iterations.
A fork with a signal of its own and arrows on both ways needed [another fix](lit-fork-with-arrows-converges-a-third-short.md).

**The test.** `drawn::true_gaps::so_has_one_with_signals_on_both_ways`.

**The cost.** Such studies have other digests.
