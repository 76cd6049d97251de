# `tidewarp cluster` called a run lost just after it had finished

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After 24 of 40 runs on three healthy machines it printed "no machine that is up has some piece".

**The cause.** The record had the last manifest before the heartbeats told of it. The count took that silence for absence. In the same way it took a machine that had just died for a holder.

**The fix.** A count is complete only once every machine has told of its disk since it was asked for. A run that was saved whole since some machine last did so is taken at the word of its receipts. No length of time is guessed at.

**The test.** `a_run_that_has_just_been_saved_is_judged_only_by_what_the_disks_say_afterwards` in `crates/engine/coordinator/src/shortfalls.rs`. The reproducer saw no alarm after 40 runs.

**The cost.** `GET /cluster` waits for one heartbeat, which is a quarter of a second with up to 200 machines, and for two if a machine is silent.
