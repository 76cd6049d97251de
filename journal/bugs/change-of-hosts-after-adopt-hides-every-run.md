# A change of hosts after `adopt` hid every run

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two hosts became four, which adopted their runs. When one was then left out, a blank cluster started.

**The cause.** Two clusters had folders on most of the disks, and nothing said which of them the hosts had been serving.

**The fix.** A folder that shares its disk notes its turn, and the cluster that was served last goes on. Among an earlier release's folders, one with a suffix is the later. To prefer the one that has adopted would have missed the same case without `adopt`.

**The test.** `test_a_change_of_hosts_goes_on_with_the_cluster_that_the_disks_served_last` in `testing/operations/test_generations.py`.

**The cost.** One more empty file on such disks.
