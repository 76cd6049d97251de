# A disk joined an offshoot with a deleted run's files still on it

**Found by** CI. It was in no release.

**How it showed.** Now and then a deleted run got 404 while the disk that had missed the deletion still had its files.

**The cause.** Only a host that began the offshoot itself was given the missed deletions before it served. One that heard of the offshoot first joined without them, and waited for the catalog to bring them.

**The fix.** A folder that is admitted gets those deletions just after its marks, and the files go before the agent serves.

**The test.** `the_disks_keep_their_runs_and_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it` in `crates/cli/tests/cluster/changed_hosts.rs`, unchanged.

**The cost.** One small write.
