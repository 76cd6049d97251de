# A long pause loses the record while another host lacks its member

This bug is open, and the other promises leave no way to keep the record. Nothing saved is lost, but an unfinished run names no GVT until it ends.

**How it shows.** Of three hosts, B restarts while C is paused for over 20 s. A and B form a new etcd.

**Why it cannot be mended.** To A and B, a paused C and a dead C are the same for as long as the pause lasts. If C is dead, they must carry on, since
two hosts of three are up. So after some time they do, and a longer pause outlasts [any such time](short-pause-loses-the-record.md).

Nor can they carry the record over. Its last write needed only two members, and those may have been B and C. A cannot know whether it missed one, and
B cannot trust its disk, which may be an old one. A record copied from A could therefore name a lower GVT than a client has seen, or undo a cancel. To
have every write wait for all three would stop the cluster whenever one host is down.

**The reproducer** is `testing/known-bugs/saving/long-pause-loses-the-record`.

**Tried against it.** By reasoning alone. The reproducer wants a GVT in the first answer after C wakes, so A and B must have had one while it slept.
Take a second history, in which A is cut off or paused just before B's restart, B and C publish one more checkpoint, and B comes back with its disk as it was before.
Without a clock that can be trusted, A and B see the same in both. So any GVT that they name in the first is too low in some version of the second.

Three ways round were weighed, and none was built.

- *Ask the old members once C wakes.* A member without a quorum shows only the writes that it knows to be committed. B's may have answered a client and died before C's
  learnt that, so the highest that A and C show can be too low. To let them elect a leader again would be a second etcd, which C's old coordinator could write to.
- *Wait longer if C's port still takes connections,* as that of a stopped process does. It only moves the limit, does nothing for a paused machine or a cut, and stops every
  run for that long, where now they only lack a GVT.
- *Have most of etcd's hosts remember each GVT before it is published.* A and C together would then know a bound, and the run could name its GVT again some time after
  C wakes. That is sound, but is one more step in every checkpoint, and the run is still silent until then.
