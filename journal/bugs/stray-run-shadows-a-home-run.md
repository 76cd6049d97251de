# Another cluster's run can take the id of one at home

This bug is partly open. It needs two runs with one id and different scenarios, which ids that are drawn at random never give.

**How it showed.** A disk from another cluster joined, and etcd was lost. The id then gave the stray run's digest.

**The cause.** Of two runs with one id, a new record took the one from the higher epoch, and epochs of two clusters cannot be compared.

**The fix.** It prefers a run whose manifest names the machine that has it. The test is
`a_run_from_another_cluster_does_not_take_the_id_of_one_that_was_saved_here`, in `crates/engine/protocol/src/coordinator/census/tests.rs`. It cost a
byte for each manifest that an agent tells of.

**What is open.** The stray still wins if its disk kept its address, or if it was listed before the home run's disks came. To replace it then would
take back what clients have read. To hide a moved disk's runs until every host is heard would hide all runs after a change of hosts. Neither was
tried. The reproducer is `testing/known-bugs/saving/stray-run-shadows-a-home-run`.
