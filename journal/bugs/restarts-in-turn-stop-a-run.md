# A quick rolling restart stopped a run

**Found by** independent testing of clients' records against the promises.

**How it showed.** Seven of twelve hosts were restarted a second apart. The run stopped for four lost coordinators.

**The cause.** Every lost coordinator counted against the run, even while machines were going with or without it.

**The fix.** The fourth takes the run up only after a calm spell, and one that was drained does not count. [The design](../last-try.md).

**The tests.** `a_run_outlasts_restarts_that_always_take_the_coordinator_next` in `testing/simulator/tests/sim/patience.rs`, and `crates/engine/coordinator/src/attempts/tests.rs`.

**The cost.** After three coordinators with no checkpoint, a run stands for 8 s or more.
