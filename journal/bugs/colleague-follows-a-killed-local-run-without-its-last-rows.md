# A colleague followed a killed local run without its last rows

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** Another user's `follow` printed fewer rows than the owner's, and did not say so.

**The cause.** Checkpoints that could not be read counted as none.

**The fix.** `follow` then says that more rows may have been saved.

**The test.** `follow_says_so_if_it_cannot_read_a_killed_runs_checkpoints`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** None.
