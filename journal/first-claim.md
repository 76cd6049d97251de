# A pace that cannot collapse

## The problem

A large run could fall to a thousandth of its pace and stay there, though a cancel and a resumption finished it in seconds ([the bug](bugs/a-move-of-many-tiles-makes-a-large-run-crawl.md)).
Four rules had halved that crawl. What was left had one form: something was learnt in a bad moment, and took rounds of GVT to forget.

| what was learnt | how it was forgotten |
|---|---|
| A worker's reach past GVT, halved at each retreat | By a quarter in each round, unless the worker was nearly empty |
| Who its sixteen neighbours were. Any other worker got a tenth of the room for its events | After sixteen quiet steps |
| That it was full. It could retreat only at a poll | One round for each halving, at each worker in turn |
| The throttle's reach, which was also cut for retreats and for work that an earlier pace had allowed | By an eighth in each round |

The step had the opposite fault. A floor of 1/64 of the typical delay kept it from collapsing, and [from ever fitting a storm](bugs/storm-of-short-delays-makes-a-run-crawl.md).

## The invariant

**Whatever has happened, a run is soon about as fast as it would be if it were restarted from that GVT.** Three rules give that.

1. **A worker's earliest work has the first claim on its memory** (`worker/src/reach.rs`). It takes up later work only below 70% of its room. If it is full all the same, and would still be crowded when GVT came to its next event, it undoes the later half of the work past that event.
   It can do so at any moment, since GVT cannot pass that event. All that it remembers is how long a sweep may be, and that doubles with each cheap sweep, with no round.
2. **Room for sent events follows the present traffic** (`worker/src/shares.rs`). A sender asks, and the receiver divides a pool fairly at its next poll. Clocks and neighbours have no part in it.
3. **A pace answers only for the work that it allowed,** and the throttle now does too. A step is not shortened once less than one event is undone for each worker and step. That is a floor in work, and not in virtual time.

Rounds also come eight times as often while memory holds the hindmost workers. Before, that took every worker to be idle.

Before a move, a worker undoes halves of its speculation until the rest can travel, and no longer all of it.

Gone are the reach past GVT with its three rules of growth, the retreat that was spread over polls, the weights and rebates of sent events, the step's floor and the throttle's.

## What it gives

`testing/simulator/tests/sim/collapse.rs` has 200 workers on 50 machines, with 16 MiB each and events of 2 kB. The figures are simulated seconds for the last 200 delays of a longer form of that run, after the trouble was over, and in brackets for the 40 delays from the start of the trouble. Each is one seed, and another moves it by a fifth.

| | before | first claim, and equal parts of the pool | and parts by need | and collecting at 70%, with spare shares |
|---|---|---|---|---|
| Calm, with 512 MiB | 1.36 (0.28) | 1.46 (0.32) | 1.41 (0.32) | 1.40 (0.29) |
| Calm | 3.64 (0.78) | 2.28 (0.47) | 2.48 (0.73) | **1.39** (0.35) |
| Every tile moves to a scattered place | 4.34 (2.24) | | 2.31 (0.64) | 2.64 (0.58) |
| An agent is killed | 3.73 | 2.20 | 4.11 | 2.21 |
| One worker's frames are held for a second | 3.45 (1.73) | 2.23 (1.33) | 2.74 (1.75) | 1.44 (1.23) |
| A storm of short delays | 3.76 (4.82) | 2.38 (1.92) | 2.56 (1.32) | 1.47 (0.87) |
| All send to one hub | 3.55 (4.59) | 2.70 (4.05) | 3.10 (3.88) | 2.00 (3.67) |

Spare shares first counted as part of a request, and lasted for 64 quiet rounds. So after a move or a hub the old senders kept much of the pool, and the rest of the run took half as long again.
That was the very fault that the invariant forbids, and the test found it. A request now falls within six rounds, and spare shares come only out of what nobody needs.
In the test as it stands, the last 130 delays then take 0.94 s in calm, 0.99 after the move, 0.94 after a recovery, 0.95 after the laggard, 0.89 after the storm and 0.98 after the hub. With 512 MiB they take 0.91 s.

The table's second row shows the "night with a small budget that waits for GVT with no retreat": nothing was wrong but the size of the shares. That this is what slowed the real night with 48 MiB is inferred. A twentieth of that night on 30 real workers did not show it, even with the rounds and shares of a hundred machines.

## What lost, and wrong guesses

- **A watchdog** that notices a crawl and has every worker start afresh would enforce the invariant to the letter. But it needs to know how fast the run should be, and the bad state would come back. It was not built.
- **One size of share for the whole run,** set by the coordinator from the most senders that any worker has, would let one hub shrink everyone's. It was not built.
- **Parts by need were at first no better than equal ones.** We blamed bursts on quiet channels, and spare shares did cut the retreats from 165 to 32. But a log of the waiting workers showed that most were held by their own room, which was mostly undone work and fossils. Spare memory had been collected only at 100%, and the new hold is at 70%.
- **Larger shares filled the outboxes.** They had been flushed early only when a share was full, so seven tests of the budget failed. They are now also flushed at 1% of the budget.

## On a hundred machines

Ten times the city [finished three times of three](speed-at-the-limits.md#the-limits), with no crawl.
