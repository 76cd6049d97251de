# A failed `resume` barred a run that was never submitted

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** After a kill, and a `resume` with too few machines, the next said that every checkpoint was lost.

**The cause.** The first wrote that the last manifest was missing, though it had just found that the run had never begun.

**The fix.** It remembers what it found.

**The test.** `a_run_that_was_never_submitted_outlasts_a_resume_that_fails`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** None.
