# Salvage took an older run when a read failed

**Found by** independent testing of the operator's tools.

**How it showed.** With two of three folders unreadable, `salvage` gave an older run from the third, said that nothing was missing, and exited with 0.

**The cause.** Unread folders counted as a doubt only about the chosen run's completeness, and not about the choice.

**The fix.** They count unless the run was named and is whole. The rows are still copied.

**The test.** `an_unreadable_catalog_hides_no_part_but_leaves_in_doubt_which_run_is_the_latest` in `crates/cli/tests/end_to_end/salvaging.rs`.

**The cost.** Exit code 3 where the choice happened to be right.
