# The black-box check

The simulator shares its author's idea of the system, and leaves out the sockets, etcd, the HTTP server and the client. So a
second check was written from the documents, before its author had read any of the code. The code was read afterwards, to plant
bugs and to fix what the check found. Counts are in [the record of the fault tests](fault-campaigns.md).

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
[the record](fault-campaigns.md#the-later-passes). The first looked like the worst breach there could be, a saved part
with other rows, until two runs' folders turned out to hold the same id.

## When etcd loses its contents

A reader who wrote none of the system listed what the README, the documents and the design promise, and compared that with
what the judge checked.

| promise | was it checked? | now held by |
|---|---|---|
| Exact rows, in order, from every kind of reader | Yes | As before |
| The published GVT never falls | In a run's status and its lists of parts, but never with disks that disagreed | Also in `GET /runs`, `tidewarp status` and a stopped folder's summary |
| It is withheld only after the record is lost, and then until the end | New | *the gvt is withheld only while catching up* |
| Saved rows outlive any one disk | Yes, but only with every disk current | Also *no saved row leaves an intact disk* |
| A part never changes | Within one history | *parts follow from the scenario alone*: each has the bytes of the sequential run's |
| Every saved whole part is listed, and no other | Yes, when every saved row was in a part | *exactly the saved whole parts are listed* |
| A finished folder holds the run's rows | By their count, in a folder that nobody had touched | *a finished folder holds exactly the runs rows*, for all three engines |
| Saved parts are on two machines | Not after the first loss of a piece, for the rest of the run | Again from the moment that the loss is mended |
| No run is left out of `GET /runs` | Once for each run, and not at all past 32 runs | *no run is left out in silence*, *an unheard host is admitted*, *no run is made up*, five times a second |
| Earlier runs keep their results | Only their copies | *other runs keep their results* |
| A command may be repeated, and an id has one scenario | No | *an id belongs to one scenario* |
| An acknowledged submission or cancel is on two disks | No | *one disk acknowledges nothing*, *a stop lasts until resume* |
| `resume` takes over from a killed command; `--dead`; `verify` | No | The stories `late-disk`, `other-settings` and `folders` |
| The operator's etcd keeps its history | No | *the operators etcd keeps its history* |

Still not checked from outside: unsynced writes lost in a power cut, delay and loss of packets, more than two copies, the GVT in
`GET /runs/RUN/manifest` (which is not JSON), and formats of other versions.

**A row may leave a disk if it has moved.** The plain rule, that `salvage` of one disk never finds less than before, would forbid
deleting a tail whose rows are now in a part on two other machines. So a disk may hold less only if, at the same moment, `salvage`
finds as many rows without any one disk.

### Each story fails on the old code

All were played against `49da2ab`. Every one also breaks *parts follow from the scenario alone*, which that code did not promise.

| story | what the judge saw |
|---|---|
| `empty-disk` | `salvage` found 1,478,296 rows on the late machine's disk before it booted, and 501,736 after, on it or anywhere. The run could never be finished |
| `other-settings` | `resume` ended with exit code 0 and the right digest for 2,392,755 rows. The folder held 3,224,205 |
| `folders` | With a part copied to a higher number, `resume` ended with 0 and the folder held 2,808,867 rows. Local and sequential runs did the same |
| `old-disks` | With no operator, the GVT fell from 48,351,141 to 300,541, and 370 of 862 comparisons showed a part that had changed |
| `late-disk` | The GVT fell from 58,564,413 to 21,213,963, and the folder mixed the parts of two histories |
| `long-dead` | After the second power cut: "a later checkpoint may be on" the two dead machines, until the check gave up three minutes later |
| `many-runs` | After the power cut, the next submission made the newest of 37 runs give 404, as the oldest did. After the second, `GET /runs` gave only 503 |
| `ids` | `PUT` with a used id and another scenario gave 204, four times of four. `GET /runs` left out three runs and did not say so |
| `cancel` | In four runs of four, the acknowledged cancel was forgotten, and the run went on to its end |
| `operators-etcd` | A lone machine acknowledged a cancel, and another user's revision had been compacted |

Three stories passed the old code at first, or missed their point. `long-dead` cut the power in the middle of an epoch, where the old code
could tell that the dead machines held nothing; the cut has to fall between a recovery and the next checkpoint, so the story now has both.
In `empty-disk` the first machine's disk was a complete checkpoint by chance, so the story now picks a machine that lacks a part.
And `many-runs` submitted so soon after the cut that the old code forgot other runs than the newest; it now reads thirty of them first.

### What it found in the new code

1. **A finished run ran again** (`ids`, at `12bb83d`). A disk had the run's last manifest but not all its pieces, so a fresh record
   entered it as running. Clients who had seen it finished were told that it was catching up, and a new run was refused because the
   cluster was busy with it. Mended in `3e523b7`.
2. **A stop no longer named a lost part** (`disks` at `ecb7bed`, and seed 203), only a piece of state. Mended in `3e523b7`.

Seed 203 also showed a gap in the check and in the documents. When the only machine left lacks the last manifest, the stopped run's status
has no tables, and its list of parts gives 410, as they already did at `49da2ab`. The judge crashed on the first, and took the second for a breach,
though 410 is the documented answer for a stopped run. Each is now allowed only with a reason that names the manifest, and counts as a stop that a
fault must justify.

At `3e523b7`, on four cores, the short form kept every promise in 184 s, as did seeds 203 and 211 to 214 and the lost-record stories of
seeds 211 to 216. The stories `memory` and `earlier` failed in that pass, which ran six or seven stories at once: each run was still saving
rows when the three minutes for a hang were up. Played once more with the four cores to themselves, both passed. So give the long form
no more `--jobs` than its default. That rerun was no pass, and [the cause](black-box-excuses.md#the-timeouts) was found later.
