# A report beside a `resume` barred every later one

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** `resume` exited with 2, since `report.html` was in the way.

**The cause.** The page was removed, written again by `report`, and only then taken off the index.

**The fix.** Under the index's lock, a name is not unlisted while it has a file that the index proves.

**The test.** `a_report_that_is_written_just_as_the_last_is_removed_stays_the_folders_own`, in `crates/cluster/results/src/taking.rs`.

**The cost.** None.
