# A deleted run came back among mostly new hosts

**How it showed.** Disk A missed a deletion, and started in a cluster of mostly new hosts, which listed its run and made copies. Disk B, which knew of
the deletion, came later. The run stayed.

**The cause.** The run was listed before B had been heard. From then on users might rely on it, so B's word could no longer be taken.

**The fix.** A run that a disk has brought [waits for every host](stray-run-shadows-a-home-run.md). The coordinator then asks the machines that are up
what the run's own cluster had deleted, and either lists the run or deletes it. No run that was ever listed here is touched.

**The test.** `among_mostly_new_hosts_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it`, in `crates/cli/tests/cluster/two_clusters.rs`.

**The cost.** One request to each machine, and the wait. The id is then refused here too, and a host that was declared dead has no say in that.

**What is left.** If B is not among the hosts, [nothing can help](deleted-run-returns-if-no-host-knows.md).

**Tried against it.** A disk that had missed a deletion came first among three new hosts, and the coordinator was killed as the one that knew arrived. In six tries the run was never served.
