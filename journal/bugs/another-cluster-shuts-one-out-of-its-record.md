# Another cluster could shut one out of its record

**Found by** the [outside check of adoption](../outside-check-of-adoption.md).

**How it showed.** After a trial on copies of its disks with the same `--etcd-name`, a cluster had no coordinator until it was given another name.

**The cause.** An agent replaced only its parent's record.

**The fix.** A generation that has had its record under a name takes it back, if most of its first hosts agree and a challenge goes unanswered. The challenge claims no reach, so a living coordinator never gives way to it.

**The test.** `test_a_trial_on_copies_of_the_disks_leaves_the_cluster_alone` in `testing/operations/test_operations.py`, which no longer falls back on another name.

**The cost.** While both run, the one that is shut out writes a challenge every 5 s from each agent. The record is made anew from the disks.
