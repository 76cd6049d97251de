# A power cut on every machine was not counted as a recovery

**How it showed.** The summary said 0 recoveries.

**The cause.** A new record queues the runs that it finds, and a run that came from the queue was taken for a fresh one.

**The fix.** A run that a new record has found, and whose manifest shows that it had workers, counts one.

**The tests.** `every_machine_is_killed_at_once` in `crates/cli/tests/cluster/failures.rs` now demands it.

**The cost.** None.

**Tried against it.** The change was read for holes, and none was found. Nothing more was run.
