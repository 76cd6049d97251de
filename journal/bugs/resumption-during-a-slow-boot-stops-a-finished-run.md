# A resumption during a slow boot stopped a finished run

**Who found it.** Independent checking of clients' records.

**How it showed.** After a power cut, the owner resumed a finished run whose holders were still booting. Every client was then told that no copy was left.

**The cause.** Only repairs asked whether a holder was awaited. A resumption has a job, which gave the run up with no such question.

**The fix.** Both ask [the one rule](../awaiting-holders.md). The command is refused, and the run stays finished.

**The test.** `no_slow_boot_stops_a_finished_run_whatever_else_happens_meanwhile` in `testing/simulator/tests/sim/slow_boots.rs`.

**The cost.** None was seen.
