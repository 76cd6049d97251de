# A checkpoint took a worker far past its `--memory`

**Who found it.** Independent testing of the engine.

**How it showed.** With `--memory 256MiB` and a state of floating-point numbers that filled 76% of that, a worker took 453 MiB.

**The cause.** A cut compressed all of a worker's tiles before any left. The budget kept 30% for that copy, which is enough only for a state that compresses.

**The fix.** A cut keeps saved tiles only up to a third of what its budget has unused. Beyond that it gives them to the agent, and waits until they have been taken, as it does with rows.
The agent's spool already kept them within its own budget.

That mended the reproducer, but not the same state in a few large tiles. With one tile on each worker it still took 581 MiB, since a tile was copied to be taken back to GVT, written out plain, and then compressed.
So cells are no longer copied: they are written as they are, and those that later events have changed are amended in the output. A tile that outgrows the same third is compressed as it is written, and leaves in pieces.
The saved format puts all of a tile's tags first, so those stay, as a sixteenth of its size, and the agent puts the pieces after them. No saved byte changed.

| tiles on each worker, 70% of 256 MiB in all | first fix, MiB | both |
|---|---|---|
| 8 | 270 | 269 |
| 4 | 310 | 237 |
| 2 | 401 | 237 |
| 1 | 581 | 242 |

These are single runs, and include about 25 MiB of the program. The reproducer's 1,024 tanks on each took 243.

**The tests.** `a_cut_of_a_state_that_does_not_compress_keeps_to_the_budget` and `a_cut_of_one_large_tile_that_is_ahead_of_gvt_keeps_to_the_budget` in `testing/simulator/tests/limits/state.rs` count the heap.
`tiles_that_are_large_for_their_budgets_keep_the_promises_through_faults_and_moves` in the simulator recovers from such cuts.

**The cost.** A worker that is that full stands still while its agent reads. Others do as before.

**What stays.** A tile is still held about three times while it is moved or loaded. A cut still copies a tile's pending events, and any queue that has changed since GVT. So one very large tile can take a full worker past its budget.
`a_tile_of_half_the_budget_should_move_within_it` is expected to fail.
