# A finish was told while one disk alone had its last manifest

**Who found it.** The simulator, in about one fresh seed of 2,000.

**How it showed.** etcd was lost, fewer machines were left than the run had copies, and one of them had its last manifest. The run was called finished, which was true.
But the other machines were never given that manifest, however long they stayed up. If the one disk was then lost, a run that users had been told was finished stopped, with its results gone.

**The cause.** An epoch needs a machine for each copy, so [a survey recorded such a finish by itself](finish-awaits-a-machine-that-never-comes.md), as soon as it had seen every piece. That was the one way
to the record that wrote nothing first. Later surveys copied a last manifest only for a run that named its GVT, which this one does not.

**The invariant.** A finish is recorded only once every machine of its epoch that can keep copies has its last manifest, and its pieces have as many copies as those machines allow.

**The fix.** `recovery/proof.rs` goes in the order of any publication: the pieces, the manifest, and then the record. A job and a survey both use it. A machine's receipt is its next inventory, so no message changed.
If the copying fails, the epoch has failed and is tried again. It is no shortage, which would stop the run. Machines that come later, while there are still too few, get the manifest from the next survey.

**The same mistake in the census,** found by reading. With fewer machines than copies, it takes a run for finished if all of them have the manifest. But it compared the machines that were up with the manifests of all that had spoken,
so one that had gone could stand in for one that lacked it. Such a run now goes to the proof (`a_machine_that_has_gone_shows_no_finish_for_one_that_lacks_it`).

| option | why not |
|---|---|
| Wait for a machine for each copy | That is the endless 503 again |
| Record the finish, and copy straight afterwards | A user is still told of a finish that one disk can take away |
| Let the existing rescue do it | It ends in a shortage whether or not it succeeded, and awaits no receipt for a manifest |

**The tests.** `test_a_finish_that_one_disk_shows_is_told_only_once_the_others_in_reach_keep_it` in `testing/operations/test_repairs.py` erases that disk once the finish has been told, and compares the rows with a sequential run's.
The cases `finish-is-not-on-every-host` and `found-finish-is-on-one-disk-of-two-*` are the seeds that failed. The checker is unchanged.

**The cost.** Such a run answers 503 until the copies have been made. No other run takes this path.
