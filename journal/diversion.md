# Diversion on the day

## The problem

A one-hour closure cost 402 vehicle-hours in a plain run, where nobody diverts, and 54 in a study, where everyone foresees it. Planners need what lies between.
A driver's choice then depends on recent times all over the network, and a handler may read only its own LP.

## Options

| Option | Why, or why not |
|---|---|
| Bulletins made of committed rows, fetched by each machine, with workers held back to the last one | It needs a new kind of input in the kernel, the agent and the checkpoint, and 72 rounds of GVT for the main job. Not built |
| Driving the day several times, each with the last one's times | Exact only after as many days as there are bulletins |
| Sending news to every intersection near a queue | Thousands of messages for each item, and a table at every LP |
| A desk that answers a driver's question with a message to a later intersection | The answer has to wait there for the vehicle, which needs a mailbox at every LP |
| **The vehicle itself goes down its link by way of a desk** | Chosen. One LP in 1,024 keeps the news in its cells. The detour takes no simulated time, and the vehicle's event is the question and the answer. The engine is untouched, so rollback and recovery need nothing new |

A vehicle carries 128 bits of detour, and goes back to its plan where the two meet. A longer detour is cut, and searched again from where it ends.

## Queues for a shut link

Under strict FIFO the first driver who waits for a shut link blocks the approach, so on a simple fork 30% informed would cost as much as none. If instead everyone
turned off at the barrier, the share would hardly matter. So informed drivers pass those who wait, who keep their places on the link. With nobody informed the
day has the plain run's hours to the millisecond, which a test holds it to.

## News

Times of vehicles that leave a link say nothing when nobody leaves. So an intersection with a queue looks at it each minute, and reports the longer of its first
vehicle's wait and the time to clear it. Only a time that is a minute over the study's is sent, and a driver searches only if the route has such a link or one that the
project changes. Otherwise informed drivers would gain the study's own gap, and that would be credited to the news.

On a fork whose main way keeps 450 an hour for 900 trips, the narrowing costs 450 vehicle-hours with nobody informed and 30 with everyone. 450 trips have to go round, and 522 do,
because the news lags.

## The first cost

A fortieth of the city has 1M trips. These are core-seconds of a sequential day, from one run each of the tests' build on a busy machine. The aim was twice the plain day.

| | Nobody informed | Half informed |
|---|---|---|
| No project | 30 | 43, 1.5x |
| The 20 busiest links shut | 33 to 38 | 120, **3.2x to 3.7x**, with 59,514 diversions |

## Making it cheaper

A profile showed three things. The day did not use the network's own tiles. Every look walked the whole route, even with no news anywhere. And a driver who had found no way round searched again two minutes later.
A vehicle now remembers in one byte that its route is unchanged, or what delay it has accepted. Together these took a fortieth of the city from 92 to 72 core-seconds on two workers, and moved the closure's cost by 0.4%.
They were not measured apart.

**The wrong guess was that failed searches cost most.** Those that succeed try 101M links of 126M, or 6,800 each, because the landmarks' bound is only three quarters of the time.

| Tried for those | Links tried | Why it was not kept |
|---|---|---|
| No further from the destination than after 2,000 links | 108M in those that succeed | No gain |
| Weighted A*, with 20% or 40% more bound | 89M or 75M | 3% or 7% of the diversions were lost. With vertices reopened it gained nothing. The branch `tried/hasty-diversions` has it |
| Giving up after 30,000 links | 126M | The closure cost 1.2% more. The limit is 100,000, against a search of the whole city |

`benchmarks/diversion.py` shuts the 20 busiest links for an hour. This is a tenth of the city, with 4M trips, after two iterations of a study, at `01e24dec` on 32 workers and as many idle cores. Each is three runs.

| | Seconds | Core-seconds |
|---|---|---|
| Nobody informed | 7.4, 6.9, 6.9 | 112, 108, 109 |
| Half informed, with 8,260 diversions | 12.7, 12.6, 13.8 | 210, 210, 219 |
| Ratio | **1.7x to 2.0x** | **1.9x to 2.0x** |

At a fortieth, with 14,886 diversions, it is 2.2x.

## The whole city

The same script on all 40M trips, after one iteration of a study, at `b9162d4e` on 32 idle cores. Each day was run once, and its digest was not set against a sequential run's.

| | Seconds | Core-seconds |
|---|---|---|
| Nobody informed | 115.5 | 1,568 |
| Half informed, with 536,971 diversions | 155.3 | 3,079 |
| Ratio | **1.34x** | **1.96x** |

The ratio of seconds flatters it, since the first day kept only 14 cores busy. We have not found why. Both days have the closures, and a day without them was not timed.

## Against a sequential run

The digests of those days had never been set against a sequential run's. We took a study of one iteration, shut its 20 busiest links from 07:30 to 08:30, and informed half the drivers.

| intersections | trips | diversions | `verify` | with `--pacing lock-step` |
|---|---|---|---|---|
| 32,000 | 640,000 | 8,235 | All 2.1M rows are equal | |
| 250,000 | 5M | 29,232 | All 16.6M rows are equal | The same digests |

**The whole city is still unchecked.** The second `verify` took 27 minutes on a crowded machine, so the city's would take hours. Its day was begun on twelve workers of that machine, and stopped at 06:45 after twelve minutes.
Twice a worker "does not answer, and is hardly running". The load was about five for each core, and that study ends in gridlock, so we do not know which was to blame.
