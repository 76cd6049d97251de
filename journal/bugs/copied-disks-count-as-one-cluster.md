# Two clusters that an earlier build ran from copies of one disk counted as one

**How it showed.** It was found by reading [the fix for unlabelled disks](upgrade-drops-or-spreads-deletions.md). The earlier build runs a second cluster
from a copy of a disk, and deletes a run there before it has begun any epoch. That disk then joins the first cluster under this build, and the run is
destroyed. The test shows it with real agents, and a disk that is made by hand.

**The cause.** The disk's last epoch is of the record in use, so it was taken to have never left.

**The fix.** A deletion takes a run out of the record before any disk gets the tombstone, and a record never enters again a run that was submitted under
it. So if it still lists such a run, the deletion was another cluster's, and is dropped.

**The test.** `an_earlier_builds_copy_of_a_disk_deletes_no_run_that_the_record_has_had_from_the_start`, in `crates/cli/tests/cluster/two_clusters.rs`.

**The cost.** An upgraded agent takes up its deletions only once it has read the record.

**What no fix can tell.** If the record under which the run was submitted is gone, the copy has the same bytes as a disk at home that alone saw a deletion:
the same epoch, and a tombstone, which names no cluster. The other disks are the same in both histories, since they were away in the second. One demands that
the run stay, and the other that it go. We believe the disk, as the earlier build would, since a deletion that only some disks saw is usual.
That is [a known issue](unlabelled-strays-pass-for-an-upgrade.md).

**Tried against it.** Real agents of `bd93a2d` finished a run, and a cluster of one deleted it from a copy of a disk. The first cluster was upgraded to `442a910`, with the copy as a guest, and in the place of a host's disk,
both at once and by machines. The run kept every file, through a power cut too. Each copy had begun epochs of its own by the time that it took the deletion, so the case of the test was not reached.
