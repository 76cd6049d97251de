# Deletions were not inherited once a host had been replaced

**How it showed.** With real agents. One host of three was replaced by a new machine. A deleted run then got 503 and not 404, and a repeat of its submission brought it back.

**The cause.** Inherited deletions [wait for every host](stray-run-shadows-a-home-run.md), and did so by waiting for a complete census. But the census also waits for the old host, which the disks name.

**The fix.** Like the runs that a disk brings, its deletions do not wait for a machine that it worked with elsewhere, unless that is a host.

**The test.** `the_deletions_do_not_wait_for_a_host_that_has_been_replaced`, in `crates/cli/tests/cluster/two_clusters.rs`.

**The cost.** None.

**Tried against it.** With real agents: two hosts of five were replaced, one of three was dropped, one was replaced after a last run on two machines, and one after the only run had been deleted.
Each time the deleted run got 404, a repeat of its submission 409, and any kept run was served.
