# Handlers of a third of a second were taken for stuck

**Who found it.** Independent testing of the core, with models of its own.

**How it showed.** After many quick events, 64 LPs of one tile took 0.3 s each. The worker "did not answer" within its 2 s, twice, so 19 s of work took 47 s.

**The cause.** Quick events run in batches with no look at the clock, and the agent saw nothing of a batch until it ended. So the timeout was for a batch, though it is documented for one call. The same held for the events that a moving tile runs again.

**The fix.** The agent sees [the number of each call](../pulse.md), and a new one restarts the timeout. An endless handler is now also named in the first epoch that it ends, and not the third.

**The tests.** `every_call_shows_as_a_new_one_that_has_declared_nothing_whatever_it_is_run_for` in `testing/simulator/tests/limits/visits.rs`, and `so_it_is_while_it_goes_on_from_one_event_to_another_of_the_same_lp` in `crates/engine/agent/src/silence_tests.rs`.

**The cost.** See [the entry](../pulse.md#the-cost).
