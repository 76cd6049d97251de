# etcd's memory grew with every run that was kept

**How it showed.** Each member grew by 0.45 MB for each run in the record.

**The cause.** Every write carries all the runs, and a member keeps its last 5,000 writes in memory. etcd 3.4 has no setting for that, and compaction does not touch it.

**The fix.** In a supervised etcd, a write of the record is followed by one empty write for each 8 KiB of it. So the last 5,000 writes come to about 40 MiB,
however large the record is. An operator's etcd gets no such writes.

**The test.** `a_member_does_not_keep_every_large_record_in_memory`, in `crates/cluster/register/tests/processes/full_disk.rs`.

**The cost.** Those writes, which nothing waits for. There are none while the record is under 8 KiB.

**Tried against it.** The record was made to grow faster, by 351 runs that were each cancelled with a reason of 1,000 bytes. The three members had 113
to 131 MiB after 150 of them, and 128 to 137 at the end.
