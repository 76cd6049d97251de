# A deleted run comes back if no host knows of the deletion

This bug is open, and no fix is possible that does not destroy data. It is what is left of [a wider one](deleted-run-returns-among-mostly-new-hosts.md).

**How it shows.** Disk A misses a deletion. The hosts change, and no new host has a disk that knows of it, so the run is listed. Disk B, which knows,
joins later. The run stays.

**Why it cannot be mended.** The run must be listed once every host has been heard, since B may never come. Now take two histories. In one, the run
is deleted while A is switched off, and then A moves. In the other, A moves first, the new cluster's users come to rely on the run, and the old cluster
deletes its own copy afterwards. To the old cluster A is simply down in both, and the new one hears nothing until B comes. So every disk holds the same
bytes and gets the same messages in both. The first demands that the run go, and the second that it stay. Only the machines' clocks differ, and we
promise that none needs to be right. We keep the run, since it can be deleted again.

The same holds in an upgrade from unlabelled disks, if A and B last worked under different records, and B's is neither in use nor that of most
hosts. B then has a tombstone and an epoch that nobody else knows, exactly as a disk has that comes from another cluster which used the same id.

So it does if most hosts do know of the deletion, but have no run left to show that they served here. Theirs are then the files of [strays](unlabelled-strays-pass-for-an-upgrade.md).

**The reproducer** is `testing/known-bugs/saving/deleted-run-returns-if-no-host-knows`. `a_deletion_holds_in_an_upgrade_though_no_disk_that_knows_of_it_has_a_run`, in `crates/cli/tests/cluster/two_clusters.rs`, is expected to fail.

**Mended since.** See [disk-identity](../disk-identity.md).
