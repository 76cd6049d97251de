# Can compact regions follow the rush?

## The problem

The scatter makes a border of every tile. On a city without hot spots, compact regions had taken 0.68 of its time. So we meant to start from compact regions, and move their walls with the rush.
Before writing that planner, we asked 100 machines whether its best possible answers would win. The trial is `f0910ca8`, in which the owners of tiles follow a file.

## On paper

We recorded each tile's committed events in every five minutes of the main job, and drew owners from those. The means are over the night, by its work. A plan takes effect five minutes after it is made.

| placement | busiest machine against the mean | traffic that crosses machines | neighbours of a machine | tiles moved |
|---|---|---|---|---|
| A plain torus of single tiles | 1.34 | 100% | 4 | 0 |
| Regions that are dealt for 08:00 | 3.57, and 1.13 at 08:00 | 12% | 5.0 | 0 |
| Strips that are cut again every five minutes, with foresight | 1.11 | 14% | 5.0 | 73,000 |
| Round regions, whose centres and sizes follow the load, with foresight | 1.12 | 15% | 5.2 | 50,000 |
| The same, every 15 minutes | 1.19 | 15% | 5.2 | 36,000 |
| The same every five, from what has been measured | **1.62** | 15% | 5.2 | 45,000 |
| Compact where it is quiet, and the torus in the hot spots | 1.37 | 32% | 8.0, and up to 18 | 3,700 |

A hot spot moves by its own radius in 20 to 30 minutes, which is under a second of the night. So walls that go by measurements are less even than the scatter, before any cost of moving them.

## On the machines

These had 600 workers and equal shares. Each is one night, on hosts where the scatter with no balancer took 11.0 s. Those that finished had the pinned digests.

| | seconds | |
|---|---|---|
| Dealt for 08:00, with no moves | 17.5 | From 07:45 to 08:17 it took 1.7 s, where the scatter took 1.3 s for as long a span. Its best seven minutes were level with the scatter. Only 1.2% was undone |
| Round regions, in all three ways | Unfinished after 45 | Two thirds of the path waited for GVT |
| The torus in the hot spots | 15.5 | It sent twice the packets |

**Compact regions did not win even at the time that they were dealt for.** The busiest machine had 2.2 to 2.9 times the mean's busy time, against 1.5 to 2.1 in the scatter, since the machines are unequal and the load soon moves on.
So no planner of moving walls was built, and the torus and its grid stay. The trial did not give faster machines larger regions. That and a forecast of the hot spots are what is left to try.

## Why moves ruined those nights

In compact regions the furthest workers run 1,000 s past GVT, and one night had 793 retreats. We infer that a hot worker's history passes the 15% of its budget that may travel, so that it undoes all its speculation before a move.
After that its reach was a few milliseconds, and grew by a quarter in each round: one night's GVT gained 5 ms, 112 ms, 848 ms and 3.9 s in four successive quarter-seconds.
Every such retreat stopped the run for one to three seconds. We let the reach double while a worker uses under 15% of its room, but a very small worker then went over its budget
in a burst of messages, so that was taken back. The stall is still there.

We first blamed the step's controller, and then chains of corrections that redo minutes of a jam at each hop. Those also stall the usual night, for about a second. We tried these cures on it, in shuffled turns.

| | seconds | the mean worker's wait for GVT, s |
|---|---|---|
| As it is | 16.1, 10.1, 10.6 | 3.1, 1.3, 1.8 |
| A shortened step is not judged until GVT has passed the earlier work | 12.6, 15.1, 11.4 | 1.5, 0.9, 1.8 |
| That, and a worker that is set back by over 5 steps takes single steps again, while its neighbours wait for it | 9.1, 11.7, 11.6 | 1.1, 1.7, 1.6 |
| The same from 10 steps | 11.7, 9.3, 14.4 | 0.7, 1.3, 1.7 |
| The same from 5, and a worker waits for the new owner of its tile | 11.2, 12.9 | 1.5, 0.7 |

None showed a gain through the noise, and none let a night with moving walls finish in 26 s. They were taken out.
