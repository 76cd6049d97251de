# The night at 600 agents, at ten times the size, and under faults

## The questions for a hundred machines

One machine has no packets and no stolen cores, and a night is held by the slowest of a hundred, so fewer cannot answer these.

1. Where does the time go now, in the ordinary night and with six agents on each machine? What does a step wait for?
2. Does ten times the city keep its pace with [the new rule](first-claim.md), which only the simulator has shown?
3. Does the night with 600 agents get through a power loss, a pause, a one-way cut and a power cut on all?
4. What does each change of this round gain there, alternating with `7c27b665`?
5. Are the audited verdicts on a bridge, a closure and a placebo right in the main job's city, and what do they cost?

One cluster answered all of them. Its machines had two cores each, and their hosts drifted: the unchanged build's calm night took from 9.8 to 14.0 s within two hours. Every finished night had the pinned digests.
Ten times the city always had `b421e3489882230a`, which no sequential run has checked.

## The targets

These are release builds of `2001f07b` and `7c27b665`, with agents of their own on the same machines, in turn. First nights on fresh agents are given apart.

| case | target | `2001f07b` | `7c27b665` | |
|---|---|---|---|---|
| Six agents on each machine, against one | 1.3 times | 11.0, 12.5, 13.0 s against 10.2, 12.8, 11.4: **1.1 times** | 51.2, 33.5 s against 10.5: 3.2 times and more | Met |
| The ordinary night | 0.75 of the time | 10.2, 11.3, 11.2, 10.1, 10.2, 9.8 s: **0.83** | 13.7, 11.3, 12.2, 12.3, 9.8, 12.3 | Missed |
| Its core-seconds | 0.85 | 757, 774, 766, 741, 723, 732: **0.92** | 821, 808, 825, 814, 747, 806 | Missed |
| Ten times the city, against its core-seconds for each core | 1.4 times | 82.7, 93.2, 89.6 s: **2.2, 2.3, 2.1** | 88.1, 94.2, 99.2 s: 2.1, 2.1, 2.2 | Missed |
| A fault every ten seconds, against a calm night | 1.4 times | 22.2, 18.0 s against 11.0, 10.2, 10.4: **2.1 and 1.7** | 28.1, 25.8 s against 14.0, 12.8, 10.2: 2.2 and 2.0 | Missed |
| The first night, with one agent on each machine | | 17.3 s | 15.9 s | Slower, in one pair |
| With six | | 17.2 s | | |

- The older build's nights of 600 agents were timed 100 minutes earlier, and not in turn with the newer one's. Each had a recovery with no fault. During the newer build's nights of 100 agents, its 600 stood idle beside them.
- The best nights of both builds are level, at 9.8 s. The ratios are of medians, and by means the time is 0.88. The older build's slow nights had one machine on the path for up to 3.9 s, against 1.9, so we take the gain to be mostly the balancer's.
- Ten times the city takes 0.95 of the time and 0.93 of the core-seconds, so the ratio of those has not moved. It moves 3 or 4 million LPs, and not 23.
- A third pair of nights began as the faults ended, had no recovery, and still took 16.5 and 15.1 s. That may be the hosts, or the faults' after-effects. The calm nights were timed afterwards. Earlier in the day the older build had taken [1.33 times](cheap-faults.md).

Three things changed after `2001f07b`, and were not run on those machines. Batches of under twelve events are no longer packed. More siblings make parts on a small cluster. And a run with no grid has its earlier measure of capacity again.

[Siblings](siblings.md), [loans](loans.md), [fewer bytes](fewer-bytes.md) and [cheap faults](cheap-faults.md) say what each change gained by itself.
[Where the time goes](where-time-goes.md#with-siblings-and-loans) has the tables, and what stands in the way.

## The limits

**Ten times the city keeps its pace.** It finished three times of three. From 06:00 to 10:00 its slowest line of progress, of about two seconds, showed 162 to 168 million events a second, against means of 254 to 286.
The older build also finished three times, but its slowest lines showed 72, 5 and 0. Twenty times the city was not tried.

**The night with 600 agents gets through four faults.** Each night met a machine's power loss and return, a pause, a one-way cut, and then a power cut on all, which dropped unsynced writes. They took 50.5, 41.6 and 48.2 s, with one recovery for each fault.
Most of that follows the power cut, after which the agents were off for 3 s. Another night ended in 17.6 s, after three faults and before its power cut.

## What a step waits for

We joined a traced night of `7c27b665` to the samples of every machine's cores. The critical path stays on one machine for 100 to 300 ms, and then goes to another. Over the stays of more than 70 ms, which were 3.1 s:

| share of the cores | workers | agent | packets and the rest of the system | stolen | idle |
|---|---|---|---|---|---|
| The machine that holds the path | 46% | 12% | 24% | 9% | 9% |
| All machines | 33% | 7% | 15% | 4% | 41% |

So the machine on the path is full, and over a third of it goes on packets and saving. A lead of three steps is about 20 ms, and cannot ride out such a stay. A move costs about as long as the stay lasts.

We guessed that the machine which is behind could make its steps cheaper. Its neighbours' events are all there already, so it could run two steps in one sweep at no risk, and send half the packets.
Each of 24 nights drew its own switches, which are in `54b7a877`. These are the effects by a regression with a term for drift. The build was the tests' own, and its night took 10.7 s.

| switch | seconds, ± 0.7 | packets, thousands, ± 90 | frames, millions, ± 0.06 | |
|---|---|---|---|---|
| A worker that is behind all its neighbours takes two steps at once | +0.6 | +150 | +0.13 | Removed |
| So does one that has just been released | +0.7 | +170 | -0.70 | Removed |
| A batch waits up to 12 ms for workers that are running | +1.5 | +90 | +0.10 | Removed |
| No quick acknowledgements | +0.4 | +50 | | Removed |
| Reno in place of the machines' BBR | +1.3 | +50 | | Removed |
| **The window opens at once while nothing is undone** | -1.3 | -110 | | Kept, in part |

**The guess was wrong.** A quarter fewer frames saved no packet, since batches leave by their timer of 4 ms and not by the step. To wait longer for them lost, as it had before.

The last switch cannot gain as much as the table says. A night's first half-second was spent waiting for GVT, because the window grew by an eighth of what each round showed. With the switch, GVT's part of the path fell from 0.47 to 0.26 s by medians.
The trial also began with a wider window, which was not kept, and what is left was not timed alone.

## Wrong turns of the method

- Up to seven sets of idle agents shared the machines for a while, and may have slowed all the trials of that time.
- Cells of 2 by 2 tiles sent 191 GB in the large city, against 152 with the usual 3 by 3, though that night also had a recovery and twice the moves. Larger cells were not tried.

## One machine is not all as fast

These are release builds on 32 quiet cores, in turn, five times each. Their digests of events agreed.

| | `7c27b665`, seconds | `03804d3d`, seconds | by medians |
|---|---|---|---|
| The main job | 21.4, 21.0, 21.1, 21.0, 20.8 | 21.1, 21.5, 21.3, 21.2, 20.9 | 1.01 |
| Chicago Sketch | 0.87, 0.85, 0.88, 0.80, 0.88 | 0.87, 0.89, 0.82, 0.87, 0.85 | 0.99 |
| `phold-no-locality`, 192 workers | 5.90, 5.65, 5.87, 5.82, 5.74 | 5.69, 5.61, 5.69, 5.78, 5.10 | 0.98 |
| The same, 24 workers | 1.20, 1.21, 1.18, 1.25, 1.21 | 1.27, 1.31, 1.27, 1.49, 1.30 | **1.08** |
| `phold-all-remote`, 16 cores | 2.08, 1.47, 2.08, 1.93, 1.59 | 2.16, 1.71, 1.97, 2.13, 2.12 | **1.10** |
| `phold-dense`, 16 cores | 2.17, 2.17, 2.79, 2.08, 2.04 | 2.53, 2.19, 2.44, 2.07, 2.48 | **1.13** |

So PHOLD on one machine is about a tenth slower, though only the fourth row's ranges lie apart. We suspect the [columns](fewer-bytes.md), which gain nothing where frames never leave the machine. Sending those as they are has not been tried.

## Three audited verdicts

The study took 493 s at `7c27b665`, on the same machines. That build then ranked the first, second and fourth of [the ten drawn projects](ten-verdicts.md), with default options. [The figures](../docs/evidence/performance.md#with-the-audit) are with the evidence.
The ranking was stopped and resumed five times, to let the nights have the machines, and it met four power cuts on all while it was stopped. It ran for 58 minutes.

- **The bridge is right.** The independent routing on empty roads gave 8.0 hours again. It was one of the two that the old check had disputed, so that check was at fault there.
- **The placebo is right, and cost nearly twice as much as the bridge.** Its noise is judged against an effect of nothing, so its seeds were doubled and it was audited twice. That is open.
- **The closure did not finish.** Its effect was still growing after 20 iterations, and it had just begun twenty more.

An audit's own cost was not separated. The bridge cost 3.1 core-hours with none, on another day. `truth.py` was not run.
