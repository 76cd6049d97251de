# How two copies stay two

## The problem

At `d2a2f1a` saved results could be left on one disk, or in one zone, while the cluster said that all was well. Three ways
were found with real agents, and each is now a test in the simulator (`tests/sim/copies.rs`) and with real agents
(`tests/cluster/copies.rs`). All eight of those tests failed before the change.

| what happened | why |
|---|---|
| The workers outside one zone died for a while. Both copies of each new part went to that zone, and stayed there | Only a machine that could simulate was given copies, and a repair counted copies but not zones |
| A part, or all of `saved/`, was removed under a living agent, and nobody noticed | The agent read the files that its disk listed, and took a missing one for a file that had been tidied away |
| With one agent restarting every ten seconds, most of forty runs stayed on one disk | Any machine that came or went put every run back in the queue, which began again with the newest |

The common cause is that repair was driven by events. Something happened, a run was put in a queue, and an epoch then found
out whether anything was wrong. Where no event came, nothing was done, and where too many came, nothing was finished.

## The rule

Each piece that a manifest names has `copies` intact copies, in as many zones as there are, on machines that are up.
Agents report facts, and the coordinator compares the facts with the rule whenever they change. It keeps no queue. All that
it remembers of a run in breach is how its last tries went, and a new coordinator loses nothing by forgetting that.

## What the facts are

These options were weighed on paper, and only the last was built. The sizes are arithmetic.

| each agent reports | what is wrong with it |
|---|---|
| Every piece that it has | A new coordinator must be sent every name on every disk. A terabyte of 1.5 MB parts is some 30 MB of names, in the lane that carries heartbeats |
| How many of its pieces are intact | The sum shows that something is missing, but not whether a piece has one copy left or two, nor in which zones |
| **The copysets for which it has every file** | It cannot say which piece is bad, but the repair's own inventory finds that out |

A copyset here is the list of holders that a manifest gives for a piece, and is sent as a hash of 8 bytes. Copies live in
fixed groups, so a machine is in two or three of them, however large the run is. The coordinator counts the machines and the
zones that report each hash. Each report also says how many copysets the manifest has in all, so one that nobody reports is
missed too. The coordinator never reads a manifest to do this.

## Who makes the copies

This has since been replaced for most repairs: see [mending](mending.md).

Copying outside any epoch looked simpler, since a holder could be told to send a piece at any time. But readers find a piece
through the holders that its manifest names, so the manifest must be written again afterwards, and that takes an epoch.
The opening of an epoch already takes an inventory, makes the missing copies and writes a manifest. So that is the only way
in which copies are made, and it now counts zones. A saved run gets an epoch with no workers, from the same kind of job as
any run. A run at work gets a new epoch, as it does after any failure. Queued runs had a third way, which has gone.

A sick machine used to be no member of an epoch, and so got no copies. There were two ways to give it some.

- **Send it copies after each checkpoint is published.** The run would never wait for it. But the latest checkpoint would
  always lie in one zone, so losing that zone would still stop the run, and a machine outside the tree never hears what it may delete.
- **Make it a member with no workers.** This was chosen. It applies only when the machines that can work span too few zones. The
  price is that a starved machine in such a zone slows each round of GVT.

## Checking a disk

An agent knows its *share* of each manifest: the manifest itself, and the pieces that name it as a holder. Every ten
seconds a scrub lists the disk, and looks for each file of each share, and for each tombstone. It also reads 40 MB in full, so
that a pass of many scrubs finds decay. Each process begins its passes at another file. Otherwise an agent that keeps restarting
would read the same few files for ever, which is the third fault above in another form.

The first version had two kinds of scrub, each with its own timer and task, and read one file in each tick. One task that does
both was 30 lines shorter, and has no limit of twenty files a second.

An inventory still must not read the whole of a long run. Files used to carry a seal in their time of modification, and the
protocol had to remember which seals a restart had made doubtful. Now the process just remembers the length and time at which
it last found each file intact. A new process knows nothing, so an old disk cannot deceive it, and the protocol has no part in this.

## When to stop trying

A run whose piece is lost for good is in breach for ever, and a cluster at rest must not keep starting epochs for it. So a
repair that has done all it can is not repeated until the facts change. The simulator found two mistakes in what counts as a change.

- The facts were first a hash of the living machines and what they held. A machine fell silent during a repair, which failed
  for want of machines, and then came back. The hash was as before, so the run was never tried again (2 seeds in 20,000).
  The facts are now counters, which cannot return to an earlier value.
- A finished run lost a piece and was stopped, and nothing else changed, so its other pieces were left on one disk
  (2 seeds in 20,000). Whether a run is stopped is now one of the facts.

Fewest copies first would let such hopeless runs, which have none, take every turn while some agent keeps restarting. So a
run that has been tried goes behind those that have not.

## An agent that keeps restarting

The simulator now draws this fault, and it showed another bug. Two of eight agents restarted every few seconds, and each was
let into the next epoch, until the run stopped for repeated failures beside six good machines. An agent cannot know that it
keeps restarting, so the coordinator now calls one sick that restarts twice within seven seconds, until it has stayed up that long.
If it was the coordinator that kept restarting, it took office again each time before anyone could replace it, and the run stopped
because four coordinators in a row were lost. The first cure had a restarted coordinator leave the office to the others,
but it then passed to the next agent that kept restarting. Now, once two coordinators have been lost over a run, any agent that has only
just started lets the others go first. With no run at work the record holds no such evidence, and a coordinator that was killed every half second kept the
office, so that a repair waited for all of the test's 50 s.

The first cure for that had a restarted coordinator leave the office to the others whenever no run was at work. It was eight lines, but it made a single
restart cost an election of 1.5 s, and the kept case `cut-off-coordinator-ties` could no longer reach its tie. Counting restarts in the record would need a
new format. So the other agents count them, from the coordinator's heartbeats. After two brief lives in a row, any agent that has itself been up for seven seconds takes
the office without a challenge, unless a run is at work.

Where the run cannot do without such a machine, it does in the end stop. The simulator's judge of stops knew only dying
workers as a true cause of repeated failures, and now counts an agent that has died twice or more as well. It still demands that the
sound machines could not have gone on.

## What it costs

In a calm night no repair runs, and the coordinator does not even look at the rule, since no saved run's facts change. Each
agent works out its share of each manifest, which takes 29 µs for a manifest of the main job's size, beside the 270 µs of
decoding it (`checkpoint/examples/encodings.rs`, on one core of a busy machine). A heartbeat grows by some twenty bytes for each
manifest. A night on 100 machines was not timed before and after.

We expected the protocol crate to shrink by 200 lines, and it grew by about 115. The repair job, its queue, the patrol, the seals
and the record of format 0 did go. But the old design was short because it knew nothing until an epoch had looked. The facts,
the members that only keep copies, the metrics and the handling of restarts are all new. The engine and cluster crates
together stayed the same size, because the reader of format 0 went too.

## Whether the checks can fail

The simulator judges the rule from the disks. It ends no seed until the rule holds for every run, and fails one in which it is broken
for three minutes while nothing prevents a repair. Each of these planted bugs is caught.

| planted bug | caught by |
|---|---|
| `count-copies-but-not-zones` | seed 116 |
| `take-a-missing-file-for-intact` | seed 143 |
| `never-read-in-a-scrub` | seed 52 |
| `give-the-sick-no-copies`, `repair-only-the-newest-run`, `admit-a-restarting-agent` | `tests/sim/copies.rs` |

Two campaigns of 30,000 fresh seeds each, from 20,000,000 and from 21,000,000, had one failure each. Neither was a breach of the
rule. Both are mended, and kept as the cases `finished-run-is-lost-during-a-cancel` and `attempt-from-an-earlier-term`.

A third campaign, from 22,000,000 at `97558f2`, had one failure, in a deletion. [late-news.md](late-news.md) tells of it, and of
a second reading of the tests that this work changed.
