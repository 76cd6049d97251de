# The black-box check

The simulator shares its author's idea of the system, and leaves out the sockets, etcd, the HTTP server and the client. So a
second check was written from the documents, before its author had read any of the code. The code was read afterwards, to plant
bugs and to fix what the check found. Counts are in [the record of the fault tests](../docs/evidence/fault-tests.md).

## Choices

**Clients record, and a judge reads afterwards.** Asserting inside the clients would be shorter, but the strongest promise is
between clients: nobody may be told a GVT below one that anybody had already seen. That needs every request's start and end on one
clock. A history also lets the same judge serve one machine and twenty.

**Rows are fingerprinted by position.** One night of the main job gives each reader 131 million rows. The history holds a first row,
a count and a hash for each batch, and the judge hashes the same slice of the oracle. A gap, a repeat, disorder and a wrong value are
then one comparison. Three nights with all their readers made 5 MB of compressed history.

**Machines are network namespaces, routed through the check's own.** A partition is a routing rule that drops packets silently, in one
direction. nftables would do the same, but is one more thing to install. Inside a user namespace none of it needs root, so there is no
weaker form for ordinary users, and a PID namespace ends every process with the story. Delay and loss were to come from netem, which this
kernel lacks; they are left to the real machines.

**Faults follow progress, never the clock.** Each starts on a fresh GVT, and most stay until two more are published, since one may have
been under way. A fault that comes too late is played again on the next run, and both runs are judged. The only time limit is three
minutes for a hang. The short form took 124 s on two cores of a busy machine, and 38 s with four stories at once and cores to spare.

## Where the check was wrong

- **It missed "publish after one copy".** The plan was to fill every disk but one, and then salvage without that one. But a refused write
  ends the epoch before anything is published, with or without the bug, and in calm the second copy is only milliseconds late. The judge
  now also counts the holders that each list of parts names: 26 of 27 lists showed the bug. That rests on the cluster's own account, which is
  checked against the disks only after each fault. A bug that named two holders early would be left to the simulator.
- **It misses the simulator's stale agent**, `answer-from-a-stale-agent`, in the story that it was tried on. That bug needs an agent that
  reaches etcd but no coordinator, and the story cuts off the coordinator itself. `answer-without-etcd` is caught: 17 of 777 answers.
- **A stop that never came counted as a pass.** The first run meant to run out of memory finished instead, and all was green. An episode
  that expects a stop is now repeated until it gets one, and fails after four tries.
- **It took a piece's name for a part's identity**, and reported a lost copy when `--recompute` gave the same bytes a new name. Only the
  part's name is promised, so copies are now followed by that.
- **A hang on real machines did not reach the history**, only the terminal, so the judge did not count the neglected run. It does now.

## What it taught

The three bugs that only this check found all needed something besides the fault: readers who keep asking for a lost piece, a `resume` in
the very second that machines return, an earlier run on the same cluster. None gave a wrong row. The first was seen in two stories of
ten, and never in the short form.

## A second reader

**Following copies by the part's name is as strict as the promise.** The older form was never committed, so the present one was judged
by itself. A piece's name includes the checkpoint that it was born in, which recomputing changes. Each part must still be served by two
different machines from their own disks, which check its hash, and a part that leaves the list stays short for good. That its bytes are
the same is the business of *parts never change*.

**The repeat found two more places where the check is wrong**, and one flaw in `GET /runs`. They are in
[the record](../docs/evidence/fault-tests.md#the-later-passes). The first looked like the worst breach there could be, a saved part
with other rows, until two runs' folders turned out to hold the same id.
