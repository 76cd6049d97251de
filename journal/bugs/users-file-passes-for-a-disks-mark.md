# A user's file passed for a disk's mark

**How it showed.** A file in `saved/` was named like the disk's label, but for a zero. The agent took the disk for another cluster's, and refused every write from then on, for "No such file or directory".
So would `cluster-1`. And any file whose name began with `brought-` was removed when a moved disk's runs were settled.

**The cause.** Any hexadecimal number passed for a cluster's id, but the mark was then renamed by its proper spelling.

**The fix.** Only the exact spelling counts, as [for an epoch](agent-removes-a-file-like-an-epochs.md).

**The test.** `a_users_file_is_no_mark`, in `crates/cluster/node/src/agent/moved_disk.rs`.

**The cost.** None. No build has spelt a mark otherwise.

**Tried against it.** Real agents had 19 files of a user's on each disk, named nearly like marks, tombstones, pieces and manifests. They were upgraded from `bd93a2d`, deleted a run, changed their hosts and finished another. Every file stayed, and the list of runs was right.
