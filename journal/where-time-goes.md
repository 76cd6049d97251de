# Where does the time go on 100 machines?

One machine has no packets and no stolen cores, and a night is held by the slowest of a hundred, so fewer cannot answer this.
All figures are from two-core virtual machines whose traffic passes through tunnels that use their cores. `benchmarks/cluster/usage.py` sampled every machine twenty times a second, and
`where_time_goes.py` made the tables. A machine has *finished* a phase when it has used 98% of its processor time in it, saving included. The shares are of all cores, until 90% of the machines had finished.
*Sending* is the time that no process of ours was charged for.

## The night

This is the main job at `bc483fef`, with 600 workers, on 100 machines. It had the pinned digests. Five other nights there took 12.5 to 15.6 s, three of them on 97 machines.

| phase | seconds | half had finished | 90% | the last | workers | agents | sending | disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|
| From the submission to the first event | 0.41 | 0.41 | 0.41 | 0.41 | 10% | 5% | 10% | 1% | 3% | 71% |
| Simulating and saving | 10.69 | 9.92 | 10.38 | 10.53 | 35% | 7% | 16% | 0% | 5% | 36% |
| The last checkpoint, and the client's copy | 0.41 | 0.39 | 0.41 | 0.41 | 1% | 3% | 1% | 1% | 3% | 92% |
| **The night** | **11.5** | | | | | | | | | |

**The limit is about 2.9 s, so the night takes four times that.** The whole job, with its output, takes 587 core-seconds on one machine, where no packet is sent, and there are 200 cores.
The other limits lie beside that one and not after it: 700 hops of 1.6 ms take 1.1 s, and the client's link needed 2.8 to 3.7 s for the whole output when it came all at once.

**There is no long tail,** since neighbours keep each other within three steps. The last machine was 0.15 s behind the 90%. It had a fifth of the mean's work, and its host was withholding 38% of its cores.

**What the machines wait for.** The mean worker waited 5.8 s for a neighbour and 1.8 s for GVT. The critical path had 7.5 s on whichever machine was busiest at the moment, against the mean machine's 6.2 s,
and 2.3 s of batches and network. No machine held over 1.5 s of it.

**What makes them busy.** By a regression over all machines and half-seconds, a packet costs 220 µs and a byte 15 ns, at both ends together.

| | core-seconds |
|---|---|
| Workers | 700 to 760 |
| 1.15 million packets | 250 |
| 12.3 GB, of which 4.9 are frames, and the rest checkpoints and rows | 180 |

With one checkpoint only, the simulation took 8.7 and 10.3 s, alternating with 10.7 and 11.9 s. So saving costs it about 1.8 s.

### What stands in the way

1. Twice the limit is 5.8 s, and the cores are busy for 6.2 s however evenly they are loaded. So no balancer gets there. Events, packets and checkpoints must all cost less.
2. Fewer packets need fewer neighbours or longer steps. Four neighbours is the least that shares a hot spot among all machines, and longer steps [lose to corrections](pacing.md).
3. Fewer bytes need compact regions, [which lost](walls.md), or rarer checkpoints, which make each loss dearer.
4. At any time a few machines have 20 to 40% of their cores withheld, and they change within a minute. Without the balancer two such nights took 15.6 and 19.4 s, among others of 9.3 to 15.1.

## A worker for each core

That is the default, and what a study's loadings use. Such workers sent each frame at once, since they had cores to themselves. But the relay and its packets need the same cores.
So on 32 machines or more the relay now counts as a third busy thread. These nights had 200 workers and took turns in a shuffled order, with the switches of `f0910ca8`.

| | seconds | core-seconds | packets, millions |
|---|---|---|---|
| As it was | 9.9, 12.1, 10.6, 11.5, 11.2 | 635 to 684 | 2.8 to 3.0 |
| Frames wait for a batch, and nobody spins | 9.6, 10.7, 10.5 | 576 to 604 | 1.4 |
| **That, and no breaking into sweeps** | 9.6, 9.7, 9.9, 9.1, 11.1 | 563 to 597 | 1.2 |
| 600 workers, for comparison | 10.1, 10.6, 13.7, 9.0, 13.5 | 687 to 830 | 1.0 to 1.6 |

By medians that is 0.87 of the time and 0.86 of the core-seconds. The main job has 600 workers, which batched already, so it gains nothing. A few large machines were not measured, and are left as they were.

## The study

This is `assign --skim-minutes 0` at `bc483fef`, once, with 194 workers on 97 machines. Each repeated run is shown by its fourth.

| run | times | seconds | half | 90% | the last | workers | agents | sending | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|
| The hierarchy | 1 | 78.1 | | | | 1% | 1% | 1% | 2% | 94% |
| First plans | 1 | 12.8 | 12.1 | 12.3 | 12.4 | 38% | 3% | 6% | 3% | 49% |
| First loading | 1 | 25.5 | 24.2 | 24.6 | 25.1 | 18% | 6% | 17% | 6% | 53% |
| First replanning | 1 | 63.3 | 54.6 | 58.0 | 61.8 | 31% | 2% | 4% | 4% | 59% |
| A loading | 10 | 22.2 | 21.3 | 21.3 | 21.8 | 27% | 6% | 20% | 4% | 42% |
| A replanning | 10 | 13.0 | 12.2 | 12.4 | 12.5 | 30% | 3% | 6% | 3% | 58% |
| An admission | 11 | 5.1 | 4.4 | 4.7 | 4.9 | 11% | 6% | 7% | 2% | 73% |
| `final` and the outputs | 1 | 38.4 | 34.9 | 35.4 | 36.7 | 13% | 4% | 11% | 2% | 70% |
| **All** | | **715** | | | | | | | | |

Eleven plain runs would take 32 s at the night's limit. The machines mostly waited: for one core to build the hierarchy, and in each later run for the slowest machine to be ready.
That took 3.9 s of a loading, 7.5 s of a replanning and 1.9 s of an admission. The hierarchy and the first replanning each had a needless recovery, in which a busy worker was taken for a dead one.

## After the changes

The same machines must say what the study costs with its ladder taken near the jams and its runs started sooner, and whether ten projects can now be ranked, while machines are lost.

This is `6ce938a0`, once, on 100 machines whose hosts were busier. Their first two nights, on fresh agents, took 20.4 s with 200 workers and 21.3 s with 600. The study had the region round the jams, the hierarchy by districts, and the batching above.

| run | times | seconds | half | 90% | the last | workers | agents | sending | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|
| The hierarchy | 1 | 6.7 | 5.4 | 6.0 | 6.7 | 27% | 2% | 4% | 4% | 64% |
| First plans | 1 | 10.0 | 9.3 | 9.4 | 9.7 | 24% | 4% | 6% | 5% | 60% |
| A loading of all trips, the third | 5 | 24.5 | 23.6 | 23.9 | 24.3 | 18% | 5% | 11% | 12% | 54% |
| Its replanning | 4 | 13.4 | 11.5 | 12.7 | 13.0 | 32% | 4% | 6% | 7% | 52% |
| A loading near the jams, the second | 8 | 23.3 | 22.3 | 22.7 | 23.0 | 9% | 4% | 11% | 12% | 63% |
| Its replanning | 8 | 7.0 | 5.6 | 6.4 | 6.8 | 34% | 2% | 5% | 6% | 53% |
| Its admission | 8 | 3.3 | 3.1 | 3.3 | 3.3 | 11% | 4% | 5% | 8% | 72% |
| `final` and the outputs | 1 | 44.5 | 40.4 | 41.7 | 42.8 | 9% | 3% | 7% | 7% | 74% |
| **All** | | **568** | | | | | | | | |

**A loading near the jams has a fifth of the events and takes as long as a whole one.** It keeps all the hops, which are in the jams, and as many packets. Those eight took 190 s.
They [now go on a third of the machines](round-the-jams.md#fewer-machines). The study took 23,600 core-seconds, against 27,400 for the last one that was summed in that way, on another day's machines.

**The ranking** of ten projects ran for 1,063 s, through eight losses. Workers had 37% of the cores, agents 3% and packets 7%, while 7% were stolen and 45% idle. The aim was 85% busy.
Ten projects are only 100 lines of runs for 200 cores, and the lines that ended early had nothing to follow them. The coordinator changed once, when its machine was lost.
A worker's peak was 780 MB on the one machine that we looked at. The pace without losses was not measured.

## The last night of release 0.7

This is `43004d02`, with 600 workers on 100 machines whose hosts were busy. It is the median of three nights, and had the pinned digests. The limit is still about 2.9 s.

| phase | seconds | half had finished | 90% | the last | workers and agents | sending | disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|
| From the submission to the first event | 0.62 | 0.58 | 0.62 | 0.62 | 5% | 13% | 0% | 9% | 72% |
| Simulating and saving | 22.90 | 21.09 | 21.65 | 22.41 | 17% | 17% | 0% | 12% | 53% |
| The last checkpoint, and the client's copy | 0.46 | 0.31 | 0.46 | 0.46 | 2% | 8% | 1% | 8% | 81% |
| **The night** | **24.0** | | | | | | | | |

The work is that of the quiet day: 776 core-seconds. But there were 2.0 million packets for 1.15, sending took as much of the cores as simulating did, and the machines were idle for over half the time.
The last machine had 0.4 of the mean's work, and 23% of its cores withheld. Release 0.6 took 19.5 to 24.6 s in the same minutes.

So [what stands in the way](#what-stands-in-the-way) is as before, and its fourth point matters most: every step waits for whichever machine is being starved, and an eighth of the cores withheld doubles the night.

## With siblings and loans

These are release builds, on one cluster of 100 machines, and each is a median night of [those that took turns](speed-at-the-limits.md#the-targets). The limit is still about 2.9 s. Disks had 1% or less throughout.

| | phase | seconds | half had finished | 90% | the last | workers | agents | sending | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|
| **100 agents, at `7c27b665`: 12.2 s** | To the first event | 0.33 | 0.33 | 0.33 | 0.33 | 8% | 4% | 7% | 2% | 78% |
| | Simulating and saving | 11.57 | 10.89 | 11.34 | 11.52 | 28% | 8% | 14% | 3% | 47% |
| | The last checkpoint and the copy | 0.32 | 0.32 | 0.32 | 0.32 | 3% | 6% | 9% | 3% | 79% |
| **At `2001f07b`: 10.2 s** | To the first event | 0.53 | 0.53 | 0.53 | 0.53 | 5% | 3% | 3% | 2% | 85% |
| | Simulating and saving | 8.72 | 8.36 | 8.49 | 8.58 | 34% | 7% | 14% | 2% | 41% |
| | The last checkpoint and the copy | 0.95 | 0.92 | 0.95 | 0.95 | 1% | 8% | 7% | 2% | 80% |
| **600 agents, at `7c27b665`: 33.5 s** | To the first event | 1.07 | 1.07 | 1.07 | 1.07 | 4% | 7% | 5% | 3% | 79% |
| | Until a needless recovery | 24.36 | 23.77 | 23.87 | 23.95 | 16% | 13% | 22% | 5% | 44% |
| | The rest | 8.11 | 7.94 | 8.06 | 8.10 | 7% | 14% | 15% | 5% | 59% |
| **At `2001f07b`: 12.5 s** | To the first event | 0.65 | 0.65 | 0.65 | 0.65 | 5% | 7% | 5% | 1% | 81% |
| | Simulating and saving | 10.95 | 10.65 | 10.74 | 10.80 | 28% | 11% | 14% | 2% | 44% |
| | The last checkpoint and the copy | 0.94 | 0.91 | 0.94 | 0.94 | 1% | 11% | 8% | 2% | 77% |
| **Ten times the city, at `2001f07b`: 89.6 s** | To the first event | 1.10 | 0.95 | 1.07 | 1.10 | 33% | 5% | 5% | 2% | 54% |
| | Simulating and saving | 86.26 | 83.49 | 83.81 | 84.88 | 41% | 9% | 16% | 5% | 29% |
| | The last checkpoint and the copy | 2.25 | 2.03 | 2.17 | 2.25 | 4% | 6% | 5% | 2% | 83% |

The older night of 600 agents is the better of two, and was not in turn with the others. Its phases are cut at its recovery, by our reading of its log.

There is no long tail. The last machine had 0.1 to 1.2 of the mean's work, and ended with the others. A whole night sends 10.0 to 10.5 GB, where it sent 12.1 to 12.4.
The newer build's two ends took 0.4 s longer in those nights, and its rounds 53 ms against 37. Its coordinator was on a machine with about 40% of its cores stolen, which is our guess at the cause. Nothing moves a coordinator off such a machine.

### What stands in the way now

1. **The cores are busy for 4.9 s however evenly they are loaded,** and twice the limit is 5.8. The two ends add 1.1 to 1.5 s. So even with no waiting at all, the night would miss twice the limit.
2. **The waiting is for a machine that is full for a quarter of a second,** and then for another. [The trace](speed-at-the-limits.md#what-a-step-waits-for) shows that. It is too short for a move and too long for the lead.
3. **In the large city the cores are busy for 57 s,** of which 14 go on sending 153 GB. The target of 1.4 times is 60 s, so it leaves no room for any waiting. In each such night one machine still held 12 to 17 s of the path.
