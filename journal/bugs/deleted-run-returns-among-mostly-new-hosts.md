# A deleted run comes back among mostly new hosts

This bug is open, and no fix is possible that does not destroy data.

**How it shows.** Disk A misses a deletion, and starts in a cluster of mostly new hosts, which lists its run and makes copies. Disk B, which knows of
the deletion, comes later. The run stays.

**Why it cannot be mended.** Take two histories. In one, the run is deleted while A is switched off, and then A moves. In the other, A moves first,
the new cluster's users come to rely on the run, and the old cluster deletes its own copy afterwards. To the old cluster A is simply down in both, and
the new one hears nothing until B comes. So every disk holds the same bytes and gets the same messages in both. A rule that removes the run in the
first destroys a saved result in the second. Only the machines' clocks differ, and we promise that none needs to be right.

We keep the run, since it can be deleted again, and a destroyed one cannot be brought back. Believing late disks even where most of the hosts had come
along [did destroy runs](inherited-deletions-destroy-a-kept-run.md).

**The reproducer** is `testing/known-bugs/saving/deleted-run-returns-among-mostly-new-hosts`.

**Tried against it.** The argument was checked by reasoning alone, and holds. The two histories would differ only if a deletion waited for every
disk that has the run, and then one host that is down would block it.
