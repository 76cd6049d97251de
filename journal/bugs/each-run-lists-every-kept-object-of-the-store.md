# Each run listed every kept object of the store

**Who found it.** Independent testing under stress.

**How it showed.** A tiny run had S3 list 11,421 keys beside 2,840 kept objects, and 48 in an empty store.

**The cause.** A store had only the full listing, which each inventory, epoch and deletion used.

**The fix.** S3 is asked for the names that begin with the run's id. The few files of no run are remembered. An index in memory, as a disk has, was
not used: it would count an object that someone else has deleted. A `file://` store still reads its whole folder, which has no such request.

**The test.** `a_run_is_listed_page_by_page_without_the_others` in `crates/cluster/node/src/os/bucket.rs`.

**The cost.** None.
