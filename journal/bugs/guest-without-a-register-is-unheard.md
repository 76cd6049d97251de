# A list left out the run of a guest that could not read a new record

**How it showed.** In seed 85047550 both hosts came back with old disks as etcd was lost, and only a guest had a run. The guest was up, but the list left the run out and did not say so (H7, G26).

**The cause.** A coordinator greets only the hosts. A guest learnt of it only from the register, which was failing.

**The fix.** A guest that has no coordinator, and has had no answer from the register for half a second, hails the hosts. A coordinator among them answers.
A guest that no host's disk names, and that can reach neither, cannot be known of by any means.

**The test.** The kept case `guest-cannot-read-a-new-register`.

**The cost.** One new message. While there is neither etcd nor a coordinator, each guest sends it to each host twice a second.

**Tried against it.** With real agents, a guest lost its cluster, and another that had deleted its run's id took its hosts' addresses. The guest was refused, and kept its files.
One of [the variants with more commands and builds](cancel-is-taken-for-a-repeat.md) still had a list leave out a run. The guest was the lost record's coordinator, and hails only once it has left office, which was after the census.
So a guest in office now hails too, once the register has been silent for half a second, and a new record waits for any machine that has hailed it. The kept case is `deposed-guest-does-not-hail`.

**Tried against it again.** Of about 60 variants of `deposed-guest-does-not-hail`, **one still had a list leave out a run**, at `04323e0`. Both hosts came back with old disks, and the guest had left office 0.3 s before the new record was made.
That [has been mended](guest-is-silent-while-it-claims.md), and the variant passes.
