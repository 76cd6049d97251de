# A report that overlapped a run's end left a stale layer

**Who found it.** Independent testing of the clients.

**How it showed.** A finished folder had a `links.fgb` with 5.1 million of 9.8 million vehicles.

**The cause.** `report` published first, and looked for a new summary afterwards.

**The fix.** `Folder::replace` compares the summary under the index's lock, before the rename.

**The test.** `nothing_made_from_an_unfinished_run_is_published_after_its_end`, in `crates/cluster/results/src/taking.rs`.

**The cost.** None.
