# An agent could not start on a full disk after the hosts had changed

This was found by reading. A disk that has moved set its tombstones aside by writing a copy, and the agent ended if there was no room for that.
The files are now renamed. The test is `a_full_disk_can_move_and_remembers_where_from_after_a_crash`, in `crates/cluster/node/src/agent/moved_disk.rs`.

A disk that has moved and takes no writes at all still keeps its agent from starting. `salvage` can read it.

**Tried against it.** Three real file systems were filled to the last byte and then started under other hosts. One had missed a deletion, and one came
20 s late. All three agents served, the run that was kept was read, and the deleted one's manifests went.
