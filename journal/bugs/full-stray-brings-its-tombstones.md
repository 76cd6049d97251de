# A stray disk that was full at its first start brings its tombstones (open)

**How it showed.** It was found by reading [the fix for unlabelled disks](upgrade-drops-or-spreads-deletions.md), and has not been run with real agents.

**The cause.** Such a disk is named after its last epoch. If it could take no mark at its first start, and then joins an epoch, that is one of this cluster's.

**No fix has been tried.** The agent could try to take the disk over again before its first epoch, and refuse the epoch until that has worked.

**The test.** `a_stray_that_was_full_at_its_first_start_remembers_where_it_came_from` in `crates/cluster/node/src/agent/moved_disk.rs` is expected to fail.
