# Disks that were out of inodes never formed etcd again

**Who found it.** Independent testing of saving and disks.

**How it showed.** Runs had used up the inodes of two of three hosts. After a restart every member there died as it started, so no run could be read or deleted.

**The cause.** Room was judged by free bytes and permissions alone.

**The fix.** Room is tried by making 32 files. After a member has died they also take all its 320 MiB, which shows a quota. The certificates and sockets lie wherever the rest does.

**The test.** `and_on_one_that_has_bytes_but_few_inodes_or_none` in `crates/cluster/register/tests/processes/full_disk.rs`. No test has a real quota.

**The cost.** Those files, at each member's start.
