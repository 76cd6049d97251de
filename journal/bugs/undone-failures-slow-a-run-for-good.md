# Undone failures slowed a run for good

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** A run fell from 440,000 events a second to 350, with 1,503 checkpoints in 30 s, though no failure ever committed.

**The cause.** The room of each tile's list of faults was charged as rows, and was never given back.

**The fix.** Faults are kept in a tree, are charged as history with their reasons, and are freed as they are undone. When memory is short, only the first of a tile's committed faults is kept.

**The test.** `queues_and_faults_are_counted_as_they_come_and_go` in `testing/simulator/tests/limits/state.rs`.

**The cost.** None.
