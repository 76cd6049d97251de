# A long pause loses the record while another host lacks its member

This bug is open, and the other promises leave no way to keep the record. Nothing saved is lost, but an unfinished run names no GVT until it ends.

**How it shows.** Of three hosts, B restarts while C is paused for over 20 s. A and B form a new etcd.

**Why it cannot be mended.** To A and B, a paused C and a dead C are the same for as long as the pause lasts. If C is dead, they must carry on, since
two hosts of three are up. So after some time they do, and a longer pause outlasts [any such time](short-pause-loses-the-record.md).

Nor can they carry the record over. Its last write needed only two members, and those may have been B and C. A cannot know whether it missed one, and
B cannot trust its disk, which may be an old one. A record copied from A could therefore name a lower GVT than a client has seen, or undo a cancel. To
have every write wait for all three would stop the cluster whenever one host is down.

**The reproducer** is `testing/known-bugs/saving/long-pause-loses-the-record`.

**Tried against it.** The argument was checked by reasoning alone. It holds while C is paused, so the new etcd cannot be avoided. It does not show
that the run must stay silent once C wakes. Neither A nor C has restarted, and one of them had every write, so their old members together know the
highest GVT that a client can have seen. To use that, each would have to keep its old member's last record and hand it to the new coordinator. That
has not been tried.
