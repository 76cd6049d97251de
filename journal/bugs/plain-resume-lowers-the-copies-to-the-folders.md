# A plain `resume` lowered a run's copies

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** A run that was given three copies by HTTP had two again after `resume FOLDER`.

**The cause.** The command sent all the settings that the folder had recorded.

**The fix.** It sends `copies` only if it was given `--copies`.

**The test.** `a_plain_resume_leaves_the_copies_that_the_run_has_been_given`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** None.
