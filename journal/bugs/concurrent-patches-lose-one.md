# Of two patches of settings, one was lost

**Found by** reading the code.

**How it showed.** Two clients changed different settings at once. Both could get 204, and only one change last.

**Cause.** Each patch was laid over the settings as they were before either.

**Fix.** The command says which settings it was laid over, and is made again if they have changed.

**Test.** `patches_that_come_together_all_take_effect` in `crates/cli/tests/cluster/failures.rs`.

**Cost.** None.
