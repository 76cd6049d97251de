# On full disks etcd kept dying, and the run never stopped

**How it showed.** Each new etcd died within seconds, and each new record began the run's patience again.

**The cause.** A member kept its files on the disk that the run had filled.

**The fix.** No member's files are ever read again, so one that starts with less than 320 MiB free keeps them in `/dev/shm`. A shell that waits for the
agent's end removes them, or else the next member on that machine does. Members that are running when the disks fill may still die, once.

**The test.** `a_supervised_etcd_answers_on_a_full_disk_and_leaves_nothing_in_memory`, in `crates/cluster/register/tests/processes/full_disk.rs`.

**The cost.** That memory, on such a machine. Where `/dev/shm` has no room either, nothing has changed.

**Tried against it.** The change was only read, and nothing was found beyond the limit above.
