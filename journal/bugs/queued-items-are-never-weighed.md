# Queued items were never weighed

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** With one item of 256 bytes for each LP, a worker reached 178 MiB on a budget of 64 unnoticed.

**The cause.** Queues were weighed only once they had changed more often than their tile had LPs. Their room was guessed from their length, though a first push allocated four items and four queues.

**The fix.** Every change of a queue's length or room is counted as it is made. A queue begins with room for one large item, and grows by a quarter.

**The test.** `queues_and_faults_are_counted_as_they_come_and_go` in `testing/simulator/tests/limits/state.rs`, which holds drawn models to a counting allocator.

**The cost.** See [counted-memory](../counted-memory.md).
