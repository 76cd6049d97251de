# Recomputing by a deadline ruined a finished study

**Found by** independent testing of studies.

**How it showed.** The study ended sooner than before. Its old `final/` stayed under a new request, and its routes and skims were overwritten.

**Cause.** The chain guessed that `final` would repeat if the runs so far had. Nothing set the other outputs aside.

**Fix.** The guess is gone. The record notes that the outputs are old, and all go to `set-aside/` before the first run. See [going-through-again.md](../going-through-again.md).

**Test.** `recomputing_sets_every_output_aside_and_goes_to_the_new_limit` in `crates/cli/tests/end_to_end/finished_studies.rs`. It ends sooner by a lower limit, which needs no timing.

**Cost.** The old outputs take room until the user removes them.
