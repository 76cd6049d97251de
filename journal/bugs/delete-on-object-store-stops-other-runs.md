# A large deletion was taken for a hung disk

**How it showed.** Deleting old results from a healthy object store stopped a run that was at work.

**The cause.** The whole deletion was timed as one write. Tidying and inventories were timed too, and looked into the manifests of every
run.

**The fix.** The tombstones are written first, and only that is timed. The files then go in a task of their own, for which the
acknowledgement waits two seconds at most. Tidying and inventories read only their own run's manifests.

**The tests.** `a_long_removal_is_neither_taken_for_a_hung_disk_nor_waited_for` in `crates/engine/agent/src/deleter.rs`, and
`saving_and_deleting_one_run_read_no_other_runs_files` in `crates/engine/agent/src/task/tests.rs`.

**The cost.** A large deletion is acknowledged before all its space is free.

**Tried against it.** Simulated plans that mixed deletions with full disks, read errors, guests and lost records found nothing. No slow
store was tried.
