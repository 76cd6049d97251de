# An agent did not start on a disk that was read-only or quite full

**How it showed.** It ended with `DATA/etcd/private: Read-only file system`, or with `No space left on device`. Such a disk may hold the last copy of a piece,
and on a cluster of full disks nobody could then delete a run to make room.

**The cause.** A member's data could already [go to memory](full-disks-kill-etcd-and-run-never-stops.md), but its keys and sockets could not. Every agent wrote them as it started.

**The fix.** If the disk refuses them, they go to a private folder in `/dev/shm` too, which is removed when the agent ends. The data now goes there on a read-only disk as well.

An agent must not start while its last life's member can still vote, and it learnt that from the member's socket in the data folder. A member whose sockets
are in memory holds the peers' port instead, which the next agent must take.

**The tests.** `a_supervised_etcd_starts_on_a_disk_that_has_no_room_at_all` and the test after it, in `crates/cluster/register/tests/processes/full_disk.rs`.

**The cost.** A little memory on such a machine. If a disk turns read-only under a running agent, its host has no member until the agent is restarted.

**Tried against it.** The first case was run again. Three real agents started on disks with no room and no `etcd` folder, and so did one on a read-only disk. They served a finished run.

**Tried against it again.** Three real agents served every saved row from full disks, with one disk read-only, and with all three. The one was killed and started four times in a row, and then gave the deciding vote.
With all read-only, etcd formed again after two hosts were lost. Nothing was left in `/dev/shm` after they were killed.
