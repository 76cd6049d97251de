# A change of hosts revived a run whose tombstones were up

**Found by** independent testing of the operator's tools.

**How it showed.** Two machines that had missed a deletion became the hosts, and `runs` listed the run.

**The cause.** Only the first five hosts were asked for deletions, and no other disk's could spread.

**The fix.** Within a cluster they spread as ever. An offshoot first gathers them from the old hosts, and from every machine that has greeted it.

**The test.** `test_a_deletion_holds_when_all_the_new_hosts_have_missed_it` in `testing/operations/test_hosts.py`.

**The cost.** An offshoot waits up to 3 s for the old hosts. A tombstone that comes later may have been made after the two parted, and is not obeyed.
