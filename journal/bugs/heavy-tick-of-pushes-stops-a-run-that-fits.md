# A heavy tick of pushes stopped a run that fitted

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** In 3 of 12 runs a worker's reports were dropped as out of all proportion, and the run stopped, blaming a link.

**The cause.** A call that was broken off left its queue's room behind, uncounted. That room was later taken from a stale total, which wrapped.

**The fix.** There is no stale total any more, since queues are counted as they change.

**The test.** `queues_and_faults_are_counted_as_they_come_and_go` in `testing/simulator/tests/limits/state.rs`.

**The cost.** See [counted-memory](../counted-memory.md).
