# Salvage could not read a study's loading

**Found by** independent testing of the operator's tools.

**How it showed.** It failed with `choice: unknown key`, and copied nothing.

**The cause.** The label files are made from the run's roads, whose reader did not know loadings with a choice at forks. Their failure ended the command.

**The fix.** It knows them, and rows are copied even if a model gives no labels.

**The test.** `each_run_of_a_study_can_be_salvaged_and_the_last_verified` in `crates/cli/tests/cluster/salvaging.rs`.

**The cost.** None.
