# A checkpoint took a worker far past its `--memory`

**Who found it.** Independent testing of the engine.

**How it showed.** With `--memory 256MiB` and a state of floating-point numbers that filled 76% of that, a worker took 453 MiB.

**The cause.** A cut compressed all of a worker's tiles before any left. The budget kept 30% for that copy, which is enough only for a state that compresses.

**The fix.** A cut keeps saved tiles only up to a third of what its budget has unused. Beyond that it gives them to the agent, and waits until they have been taken, as it does with rows.
The agent's spool already kept them within its own budget.

**The test.** `a_cut_of_a_state_that_does_not_compress_keeps_to_the_budget` in `testing/simulator/tests/limits/state.rs`, which counts the heap while a worker loads and saves.

**The cost.** A worker that is that full stands still while its agent reads. Others do as before.

**What stays.** A single tile is still held up to three times while it is saved, moved or loaded, so a tile of over a tenth of the budget can take a full worker past it.
