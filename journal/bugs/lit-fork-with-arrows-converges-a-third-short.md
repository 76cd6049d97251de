# A fork with a signal, and arrows on both ways, converged a third short

**Who found it.** Independent testing of the fix to [signals on both ways](signals-on-both-ways-converge-a-third-short.md).

**How it showed.** It converged with 250 hours, and 257 drivers on a way that was 45 s longer. `9ef12375` gave 378 hours. It now has 380, and none there.

**The cause.** A way's clocks end before a link with several lane groups. Whether two ways meet was judged by their last clocks, so the fork passed for one of a grid, and its drivers lost their choice.

**The fix.** It is judged by the whole ways. A fork with a signal still loses its choice if many join its ways at their signals. That showed [another bug](lit-fork-with-joined-ways-converges-a-third-short.md).

**The test.** `drawn::true_gaps::so_has_one_with_a_signal_at_the_fork_and_arrows_on_both_ways`.

**The cost.** Such studies have other digests. With their choice back, they met [a fault of the clocks](side-street-at-a-lit-fork-keeps-it-from-settling.md).
