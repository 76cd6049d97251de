# Finding what holds a run back

## The wrong diagnosis

With the first balancers, the night on 100 machines took 10.2 s, against 7.9 s with `--balancer none`. Every worker counted what it
waited for, and the largest sum by far was "waiting for neighbours". We concluded that the night waits for messages, and spent our
effort on batches, relays and fewer frames ([relay](relay.md)). We even made the balancer hold back unless a machine had no idle time.

The sums were right and the conclusion was wrong. When one machine is behind, its neighbours wait for it, and theirs wait for them,
so nearly everyone is "waiting for neighbours" whatever the cause. A trace that followed the last step backwards, through whatever
had released it, showed this instead, in two nights of `d2a2f1a` without the balancer:

| on the critical path | seconds |
|---|---|
| In a step, in which the worker had a core for two fifths of the time | 4.15, 4.28 |
| Between steps, or woken and waiting for a core | 1.50, 1.20 |
| Waiting for a batch, or between relays | 1.05, 1.26 |
| Waiting for GVT | 0.40, 0.14 |

Replaying the steps with no latency at all gained 4%. The night waits for work, on whichever machine is behind.

## Making it a feature

That trace was a patch, and a script that ran afterwards. We wanted the answer from every run, and while it is still going.

| option | verdict |
|---|---|
| More counters of what each worker waits for | This is what had misled us |
| Write each worker's steps to its disk, and join them afterwards | It cannot serve the live page, and files would have to be gathered from lost machines |
| **Send spans with the measurements, and follow the path in the coordinator** | Chosen. The measurements already travel up the tree every 150 ms |

A worker notes a span only when it changes what it is doing, and says whose frame ended each wait. The coordinator goes back from the
worker that is furthest behind. It decodes only the logs of workers that the path meets, which are few. Clocks need no protocol of their own:
a poll carries the time at which it was sent, and the quickest poll gives the offset. The same spans make `--trace`, whose file for the main job takes about 6 s to write.

## What it showed, and what we did

All of these are of the main job's city, or of a part of it on fewer machines, with six workers on each two-core machine. Runs alternated, and all had the right digests.

**Waiting for a core is the largest cause.** On 25 machines the path had 4.4 to 5.4 s of it, against 1.5 s of work, 1.4 to 1.7 s of network and 0.5 s of saving.
So a worker that is ahead now **gives way** while as many siblings as there are cores are behind it. They agree through shared memory.

| night time, s | giving way | not |
|---|---|---|
| 49 machines, balancer | 7.47, 6.72, 6.97 | 8.10, 7.64, 7.73 |
| 49 machines, none | 7.28, 6.74, 7.14 | 7.34, 7.09, 7.21 |
| 100 machines, balancer | 9.66, 10.00, 8.71 | 9.33, 9.16, 9.01 |
| 100 slower machines, balancer, lead 3 | 11.82, 10.74, 10.70 | 11.34, 12.18, 10.93 |

That is about 4% on the whole, and one row of the four goes the other way. We kept it. Nobody gives way when other programs are after the cores, since they would get the time.

**Much of the unevenness passes within a step or two**, and no placement can mend that. A longer lead rides it out, at the price of shorter steps and so of more frames.
A lead over 2 used to turn the throttle on, and the night then never finished.

| night time, s | lead 2 | lead 3 | lead 5 |
|---|---|---|---|
| 49 machines, none | 7.30, 7.54, 7.26 | 7.67, 6.38, 7.41 | |
| 49 machines, balancer | 7.65, 7.04, 7.14 | 6.94, 6.91, 7.32 | |
| 100 machines, none | 9.46, 8.97, 8.20 | 8.45, 8.95, 8.85 | |
| 100 machines, balancer | 9.66, 10.00, 8.71 | 8.62, 7.92, 8.31 | |
| 100 slower machines, none | 12.15, 12.45, 11.58 | 11.62, 11.76, 11.11 | 13.42, 13.63, 13.69 |

Frames rose from 2.7M to 3.7M and 6.2M. The default is now 3 from 32 machines on, with or without the balancer. We did not measure below 49, so 32 is a guess.
Steps that undo 3% and not 5% gave 7.25, 7.14 and 7.34 s in the second row, which is no gain.

**Some stalls had TCP's lengths**, of 0.2 s for a lost packet and 1 s for a lost first packet. In an earlier trial with the least retransmission time at 20 ms, no wait between
relays passed 101 ms in four traced nights, where stretches of 0.2 to 1.0 s had been usual. We adopted that, and a relay now dials again after 30 ms. The option has no
safe binding, so it takes one `unsafe` call. We have not timed whole nights with and without it, since its gain is smaller than their noise.

**The first hosts hold most of the path** when nothing is balanced. Two of them had 8 s of one night of 11.8 s. They run etcd, and head the tree of reports.
That difference lasts all night, which is what [the grid](grid.md) can mend.

**Following the path costs about 0.3%.** That is the share of a profile of 54 workers that lies in the recorder, the spans and the workers' system calls of every kind. Whole runs cannot show so little: on one machine of 32 cores the main job took 802 to 917 core-seconds with it and all the changes above, and 775 to 903 before. 

The designs that lost are in b731e2d, behind `--trial`.
