# A run that lacked memory beside others could wait for ever

**How it showed.** By reading. While new runs kept coming to its machines, such a run neither finished nor stopped.

**The cause.** It [waited only for the runs that had crowded it out](crowded-out-runs-stop-each-other.md), and met new ones each time that it started again.

**The fix.** After the third time with no checkpoint between, no run starts until those at work have ended and it has had a try alone.

**The test.** `a_run_that_newcomers_keep_crowding_out_gets_a_try_alone` in `crates/engine/coordinator/src/queue/tests.rs`.

**The cost.** Runs of every size then stay queued until those at work have ended, and the run has saved a checkpoint or stopped.

**Tried against it.** 29 simulated plans had four to eight runs of which no two fitted together, with cancels, resumptions, deletions, lost pieces and killed coordinators. None showed a deadlock. Two were cut short by the
checker, which excuses no long wait for memory, nor a submission that is confirmed as it is deleted. Reading found that [a try alone could hold up the queue](waiting-run-holds-back-the-crowded-out.md). The count is not in the record, so a new coordinator begins it again.
