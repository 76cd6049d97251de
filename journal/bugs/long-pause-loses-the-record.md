# A long pause loses the record while another host lacks its member

This bug is open. Nothing saved is lost and no answer is wrong, but an unfinished run names no GVT until it ends.

**How it shows.** Of three hosts, B restarts while C is paused for over 20 s. A and B form a new etcd.

**What cannot be mended.** No design keeps the record, or names the GVT of an unfinished run, for as long as C is away. That follows from four things that are promised or allowed.

1. The published GVT never falls, whatever is paused or cut off.
2. Any two hosts of three carry on and publish, without the third.
3. A host that restarts has lost its memory, and its disk may be an old one.
4. No clock needs to be right. That of a paused machine may stand still.

Call the moment of B's restart *t*. For as long as the pause lasts, A and B see just what they would if C had died at *t*. By 2 they must then carry on, so they do
after some time, and a longer pause outlasts [any such time](short-pause-loses-the-record.md).

Suppose that they then name a GVT *g*, short of the run's end. Take a second history, which is the same up to *t*.

- At *t*, A is paused, and whatever is sent to it is lost. B does not restart yet.
- By 2, B and C carry on. They are left to it until they have published more than *g*, and a client has seen that.
- Then B restarts with its disk as it was at *t*, which 3 allows. C is paused, and A goes on, having noticed nothing, which 4 allows.

From here A and B have the same memories and disks as in the first history, and get the same inputs. So they name *g* again, against 1. The argument does not look at
how they found *g*, so it rules out each of these:

| the idea | what it does in the second history |
|---|---|
| Copy A's record into the new etcd | Copies a record that lacks B's and C's writes |
| Let B start its member again from its files | A and B are a quorum that has forgotten those writes |
| Name the GVT of the newest manifest on the disks | That manifest is on C's alone |

To wait longer while C's port takes connections, as that of a stopped process does, only moves the limit, and stops every run for that long.

**What the argument leaves open.** Two parts of the harm could be mended, and neither has been built.

- *The silence after C wakes.* A and C never restarted, and one of them took part in every write. But a member without a quorum shows only the writes that it knows to be
  committed, and B's may have answered a client and died before the others learnt that. To let the old members elect a leader again would be a second etcd, which C's old coordinator could write
  to. So most of etcd's hosts would have to remember each GVT before it is published. A and C would then know a bound between them, and the run could name its GVT once it had passed that. It is one more
  step in every checkpoint, and a restarted host would need a way to regain that memory. A mistake in it would make the GVT fall, which is worse than this bug.
- *A restart of B's agent alone,* where 3 does not hold, since its machine has kept its memory. A member whose files were in `/dev/shm` could go on as if it had only been paused. But every
  voter would hold 130 to 320 MiB there, and go on holding them after its agent had ended, and a restart of the machine would be no better off. Files on the disk will not do, since nothing shows that
  they have not been overwritten with older ones.

**The reproducer** is `testing/known-bugs/history/pause-and-restart-lose-the-record`. It restarts only B's agent, and wants a GVT in the first answer after C wakes.

**Tried against it.** By reasoning alone, twice. The second reader found the argument sound while C is away, and found that it had been claimed for the two parts above as well.
