# A run stopped for pieces that were on agents of another build

**Who found it.** The simulator.

**How it showed.** Two machines that kept copies together were restarted on another build. The run stopped, since "no copy is left".

**The cause.** To the coordinator, an agent of another build was simply down.

**The fix.** A refused greeting tells the coordinator that the agent is up. A run waits for such a holder by [the one rule](../awaiting-holders.md), and `tidewarp cluster` says that it runs another build. While a piece is missing, the coordinator dials its holders, so that there is a greeting.

**The test.** `a_run_waits_for_holders_that_are_up_on_another_build` in the simulator, which was expected to fail.

**The cost.** Such a run waits beyond its patience, until the builds agree or those agents are stopped.
