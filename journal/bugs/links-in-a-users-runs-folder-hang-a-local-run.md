# Links in a user's `runs/` hung a local run

**Who found it.** Independent testing with hostile surroundings and huge input.

**How it showed.** A run of 0.1 s spun until it was ended.

**The cause.** The agents' budget summed `runs/` through links, even for a plain run.

**The fix.** Only a chain's `runs/` counts, and links are not followed.

**The test.** `a_users_own_folder_named_runs_is_not_looked_into`, in `crates/cli/tests/end_to_end/users_files.rs`.

**The cost.** None.
