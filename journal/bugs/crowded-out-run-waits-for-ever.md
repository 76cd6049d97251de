# A run that lacked memory beside others could wait for ever

**How it showed.** By reading. While new runs kept coming to its machines, such a run neither finished nor stopped.

**The cause.** It [waited only for the runs that had crowded it out](crowded-out-runs-stop-each-other.md), and met new ones each time that it started again.

**The fix.** After the third time with no checkpoint between, no run starts until those at work have ended and it has had a try alone.

**The test.** `a_run_that_newcomers_keep_crowding_out_gets_a_try_alone` in `crates/engine/protocol/src/coordinator/queue/tests.rs`.

**The cost.** Runs of every size then stay queued until those at work have ended, and the run has saved a checkpoint or stopped.
