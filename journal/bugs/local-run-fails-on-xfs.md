# No local run started on XFS

**How it showed.** Its agents ended again and again with "File exists".

**The cause.** Agents choose a winner by renaming a folder onto one that is not empty. The loser expected `ENOTEMPTY`, and XFS gives `EEXIST`.

**The fix.** The register and the rendezvous for shared memory no longer look at the error, but at whether the folder is there. Every other
comparison of an error's kind was read, and each has only one error that the system may give.

**The test.** `a_run_finishes_with_the_errors_of_xfs`, in `crates/cli/tests/end_to_end/file_systems.rs`. The fix cost nothing.

**Tried against it.** The change was read and its test rerun, and nothing was found. No real XFS was tried.
