# A signal on a slower way kept a merge from settling

**Who found it.** Independent testing of [real lines](../real-lines.md), which had brought it.

**How it showed.** The gap was 7.6% after 60 iterations. It is now 0.

**The cause.** One way with lane groups took the choice from all of a fork's drivers, and desks undo a first overshoot only slowly.

**The fix.** Choice is sparing only where signals stand on several ways. Giving it back everywhere was tried, and left the busy grid with no verdict
again. A fork with signals on both ways, one of them always slower, was not tried.

**The test.** `drawn::true_gaps::a_signal_on_a_slower_way_keeps_nobody_there`, in the end-to-end tests.

**The cost.** None.
