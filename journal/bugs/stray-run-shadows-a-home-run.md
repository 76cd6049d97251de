# Another cluster's run can take the id of one at home

This bug is partly open. It needs two runs with one id and different scenarios, which ids that are drawn at random never give.

**How it showed.** A disk from another cluster joined, and etcd was lost. The id then gave the stray run's digest.

**The cause.** Of two runs with one id, a new record took the one from the higher epoch, and epochs of two clusters cannot be compared.

**The fix.** It prefers a run whose manifest names the machine that has it. The test is
`a_run_from_another_cluster_does_not_take_the_id_of_one_that_was_saved_here`, in `crates/engine/protocol/src/coordinator/census/tests.rs`. It cost a
byte for each manifest that an agent tells of.

**What is open.** The stray still wins if its disk kept its address, or if it was listed before the home run's disks came.
The reproducer is `testing/known-bugs/saving/stray-run-shadows-a-home-run`.

**What was tried.** Two cures were built and run, and neither was kept. Neither helps if the stray disk kept its address.

The first replaced the stray's entry when the home run's disk came. Clients still read the stray's digest until then, and ten seconds afterwards the
id had no digest at all.

The second hid a moved disk's runs while any host was unheard. That gave 503 and then the right digest. But it also hid the runs of a cluster whose
addresses had changed while one host was down, and `under_other_hosts_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it` failed. The
coordinator sees the same in that test as in the reproducer: a moved disk, an empty one, and a silent host. So a cure has to give up serving such
runs. What is left to try is to hide them only until most hosts' disks are known to have come together, or the silent are declared dead, and to tell
a moved disk by its label and not by its address.
