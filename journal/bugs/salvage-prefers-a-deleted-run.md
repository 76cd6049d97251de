# `salvage` took a deleted run

**How it showed.** A run was deleted while some machines were away. Given all the disks, `salvage` rescued it, and not the one that was kept.

**The cause.** Each disk's tombstones were applied to that disk alone.

**The fix.** They are applied to every disk but those that are labelled as another cluster's.

**The test.** `it_is_not_a_run_whose_deletion_one_disk_missed`, in `crates/cli/tests/cluster/salvaging.rs`. The fix cost nothing.

**Tried against it.** It [still did so after the hosts had changed](deleted-run-returns-when-hosts-change.md), which is mended.
