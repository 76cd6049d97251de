# Adding a store forgot the runs on the disks

**Found by** independent testing of the operator's tools.

**How it showed.** Agents that were restarted with `--store` listed no runs. `drain` released each machine, and erasing them destroyed all 35 parts.

**The cause.** An agent opens either its store or its disk, and never looked at the other.

**The fix.** It refuses `--store` while any of its folders of saved files holds a run's file, and says where to move them. Copying them by itself was rejected:
the store may already hold a later history of the same cluster.

**The test.** `a_store_is_refused_until_the_runs_on_the_disk_have_been_moved_there`, which also follows the advice and reads the rows.

**The cost.** An operator who had left old runs in `--data` must move them. Taking `--store` away is not noticed, but destroys nothing in the store.
