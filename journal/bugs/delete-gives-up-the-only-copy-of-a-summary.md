# `delete` gave up the only true copy of a summary

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** With one digit of its digest changed, a folder passed, and could then never be mended.

**The cause.** Any finished summary counted as the run's totals.

**The fix.** Its digests, counts and totals are compared with the manifest's.

**The test.** `a_finished_folder_that_has_since_been_harmed_keeps_every_named_run`, in `crates/cli/tests/end_to_end/deleting.rs`.

**The cost.** None.
