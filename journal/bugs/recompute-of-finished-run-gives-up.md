# A finished run got 503 while it was recomputed

**How it showed.** `resume --recompute` of a finished run gave up after `--wait`, and a local run ended with it.

**The cause.** A run whose checkpoint is its last, and which is not finished, was taken for one that a new record had yet to look into.

**The fix.** A run that is being recomputed is answered for like any other.

**The tests.** `a_finished_run_that_is_being_recomputed_can_be_read` in `crates/engine/coordinator/src/record/tests.rs`.

**The cost.** None.

**Tried against it.** The change was read for holes, and none was found. Nothing more was run.
