# Cancels kept a finished run young

**Found by** reading the code.

**How it showed.** Each cancel of a finished run dropped the part of its age that was not yet written.

**Cause.** It counted as a new decision, after which the run might have finished anew.

**Fix.** It decides nothing.

**Test.** `a_finished_run_ages_however_often_it_is_cancelled` in `crates/engine/coordinator/src/commands/tests.rs`.

**Cost.** None.
