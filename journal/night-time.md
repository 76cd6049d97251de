# A dozen ways to shorten the night

## The problem

With the grid in place, the main job took about 1.5 times as long as the bare loop, and the aim was 1.2. A profile of four of the 100 machines, with a build that lacked link-time optimisation, gave about 11 core-seconds
a night for each: 7.9 in the workers, 1.4 in the tunnels between the machines, 0.55 in the relay, 0.45 in making and keeping pieces, and 0.4 in the rest of the agent. Half a second of the workers' time went on clearing fresh pages.
The critical path had 6.8 s of work and of waiting for a core, 1.0 s of network, 0.35 s of saving and 0.3 s of GVT, and another 0.7 s lay outside the simulation.

## How we measured

Two nights on one cluster differ by half a second, and most changes were expected to gain less. Three runs of each would have shown nothing. So all the options went into one build, every night
drew its own combination of them, and a regression with a term for drift gave each option's effect. There were two such series, of 48 and 34 nights, on two clusters of 100 machines. The second was cut short by a time limit, and its hosts were busy, so that a night took
13 s and not 9. Every night had the pinned digests. Neither build had link-time optimisation. The options are in `e48fdeb` and `5836c27`, chosen by the milliseconds of `--churn-interval`.

| option | change in night time, s, with its standard error | on the critical path, s | verdict |
|---|---|---|---|
| The balancer, against none | -0.84 ± 0.24 | work and core -1.16, GVT +0.19, moving +0.12 | Already the default |
| [Workers that outlive runs](worker-life.md) | -0.46 ± 0.20 | work and core -0.29 | **Kept** |
| Batches that wait 4 ms for sleeping workers | -0.92 ± 0.46 | work and core -1.26, network +0.24 | **Kept** |
| The same for 8 ms | +0.55 ± 0.39 | work and core -1.10, network +1.05, GVT +0.56 | |
| A round every 36 ms, and not one after another | -0.57 ± 0.36 | work and core -0.60 | **Kept** |
| Cuts in slices | -0.10 ± 0.18, and +0.30 ± 0.30 | saving +0.04, and +0.25 | Removed |
| Parts made at a `nice` of 8; of 19 | -0.06 ± 0.21; +0.10 ± 0.21 | nothing | Removed |
| Time slices of 4 ms for workers, so that the relay can take a core at once; of 12 ms | +0.06 ± 0.22; -0.01 ± 0.22 | nothing | Removed |
| Steps that undo 3%, and not 5% | +0.50 ± 0.24 | work and core +0.33, network +0.28 | |
| Steps that undo 8% | +0.94 ± 0.20 | work and core +0.50, GVT +0.61, network -0.30 | |
| A lead of 4, with 6% undone; of 6, with 8.5% | -0.18 ± 0.38; +2.02 ± 0.39 | network -0.48, work and core +0.46; -0.69, +2.05 | |

The second series has wide errors, and the gains that we kept from it are at most two of them. They also save processor time, which is why we believe them. Afterwards the whole build took 12.86, 10.82, 11.76 and 10.57 s, alternating with 12.48, 16.75, 11.47 and 11.38 s for `8edb96d`.
That is 6% by medians, where the sum of the effects promised 15%. The slowest of the older build's runs had a recovery with no fault. Its reason was not recorded, so it remains unexplained.
On a later cluster the two builds were nearly level: 13.46, 11.56, 12.98, 12.24 and 11.11 s against 13.35, 12.42, 12.90, 12.37 and 12.17 s, with 5% fewer core-seconds. About a second had left the path's work and waiting for cores, and about as much had come back as network and GVT.
**So the fuller batches and the rarer rounds are not proved.** They were chosen on a cluster that was short of processor time, and may lose on a quick one, where calm nights took 8.9 to 10.7 s with no older build beside them.

Two changes were in every run, so their effect on the time is not known. Frames are packed, and the tree of reports begins in the middle of the list of machines, since its first members also run etcd.

## Fuller batches

A batch used to go when every worker had posted or was asleep. But a worker is usually asleep because its neighbour's frame is a millisecond away. So a machine sent 3,700 batches in a night of 1,500 steps, and
each part of a step released only a part of the next machine. Waiting for all, for 4 ms at most, gives 1,900. The rule is also simpler. It costs a light run up to 4 ms for each hop, but only where workers share cores.

## Fewer bytes

An event of the main job has 56 bytes. We tried these on 3,000 real frames.

| encoding | bytes |
|---|---|
| The compressor that tiles use, which drops each word's leading zeros | 42.4 |
| **The same, after each header is replaced by its difference from the one before** | **36.6** |
| Only the bytes that vary within the frame | 35.0 |
| Each column packed to the bits of its range | 31.0 |

The rest of an event is a vehicle's own numbers, which no other event foretells. We chose the second, since it needs no new loop over bytes. The night's frames fell from 7.9 GB to 5.2.

## Why slices gained nothing

Replaying a trace had promised 7% from spreading the cuts out. So a worker kept its fossils, and copied a millisecond's worth of tiles whenever it would have waited. But a cut walks back through all the history since its time,
and a worker that runs on makes more. The sliced cuts cost 10 to 19 more core-seconds a night. And the machine that holds the path has no waiting to fill. For the same reason we did not slice measurements, which are far shorter.

## The step is already where it should be

We meant to build a controller that seeks the highest committed rate. The table shows that the present share of 5% lies at the bottom of the curve. The rate also swings by a third from one measurement to the next, so such a controller
could only wander about that point, and we did not build it. A longer step lengthens the chains of corrections in jams. A shorter one pays about 2 ms for each further step.

## The throttle

A lead over 3, or a given step, turned on a limit in each worker, which halved its reach whenever half of its own round's work was undone. In a jam some worker always meets that, and then holds up all the rest. The coordinator
now applies the same rule to the sum of all reports. With `--lead 3` and `--lead 5` a night took 11.45 and 11.37 s, like the default's. The move also [mended the benchmark of heavy rollback](unpaced-collapse.md).

## Again, with cheaper events

By `e04890f9` the machines were idle for nearly half of a night, so we expected shorter waits to pay. Each night drew a batch's wait, a lead, a cap on the waste and a rounds' interval. Every finished night had the pinned digests.
The series was spoilt, since giving `--lead` turns the throttle on, and that had no floor yet. In the two slow nights that we looked into, GVT crept for seconds with nearly nothing being run or undone.

| lead | waste | night time, s, with the wait in ms and * for rounds twice as often | those with over 3 s of GVT on the path |
|---|---|---|---|
| The default | 5% | 11.4, 8.2, 11.0 (4) | |
| 3 | 5% | 10.9 (4) | 17.0 (1.5), 13.7 (1.5*) |
| 3 | 7% | | 25.8 (1.5), 16.4 (4), 19.8 (4*), unfinished at 35 (1.5*) |
| 5 | 4% | 11.0, 9.7 (2) | |
| 5 | 5% | 8.5 (4), 8.7 (1.5*), 11.2, 10.0 (4*) | |
| 5 | 7% | 9.7 (4), 9.6 (1.5), 10.5 (1.5*) | 24.9 (4*) |

A lead of 5 took about a second of network off the path, and put as much waiting for a core on it, with half as many frames again. Nothing was changed.

## What is left

With the balancer, work and waiting for a core on the path are about equal to the mean machine's processor time. So that part can shrink only if events get cheaper, and [that has proved hard](event-cost.md).
The machines' counters give a night 1,380 core-seconds and the bare loop 1,060, which is already a ratio of 1.3.

PHOLD with no locality spends two thirds of its path on the network, with a frame for nearly every event. Fuller batches took it from 12.25 s to 10.02. Longer steps did not help: allowing 10%, 20% and 30% of waste gave 11.4, 11.5 and 14.2 s against 12.1, in one run each.
One outbox for each machine has not been tried.

Fifty readers of `trips` double the night's time. Each takes 1.8 GB as uncompressed Arrow, and the tunnels that carry it do not run at the agents' low priority. The balancer then sees half the machines turn slow and recover, and moves every tile six to eight times.
Serving readers the Parquet parts, or pacing them while a run is at work, has not been tried.
