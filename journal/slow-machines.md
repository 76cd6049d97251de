# Slow machines, and balancing where workers share cores

The planners on this page have been replaced, and were last at commit 5d58133. [planner](planner.md) has their successor.

## The problem

Three clusters of 100 virtual machines, on one day, ran the bare loop in 3.9, 15.1 and 6.7 s. On the second, a few machines
lost nearly half their time to other tenants. Two of them had the earliest clock in 130 of about 200 measurements.

Shifting single tiles did not help there: 68% of the trips were saved at 35 s, against 68% to 100% for a fixed torus under
various pacings. With six workers on two cores the run waits for messages and not for work ([pacing.md](pacing.md)). A tile among strangers adds
neighbours and borders, and a starved machine delays every chain of corrections that crosses it, however few tiles it keeps.
The planner's model on paper has no latency in it, and had predicted a gain.

## Options

Night time of the main job on the third cluster. Runs of one setting differ by about 3 s.

| policy | seconds | |
|---|---|---|
| Fixed torus | 18.6, 17.4, 16.3, 14.7 | `--balancer none` |
| Shift single tiles | 24.0 | `--planner shift` |
| Deal the torus afresh without slow machines, at most every 6 periods; shift at twice the ideal load | 20.0 | `48c78ec` |
| **The same, with waits of 30, 60, 120... periods; shift only at four times the ideal load** | 15.3, 18.7, 16.6 | `--planner auto`, the default |

The twisted torus suits any number of workers, so leaving machines out adds no neighbours. But it moves nearly every tile,
which stalls the run for 0.6 to 0.9 s. The first version did that five times in a night.

## What it did not achieve

On this cluster the default only ties with the fixed torus: 16.6 s against 16.3 s at the median of three alternating pairs.
With four busy loops on each of ten machines it took 23.9 s against 24.2 s, one run each, where we wanted 1.3x.

It did deal the torus afresh twice in that run. But a machine with no tiles still answers every poll, and GVT rounds went from 11
to 19 ms under both policies. The window moves once a round, and making it wider did not help (below). We think the cure is to
drop such a machine from the epoch altogether, or to let an agent answer for workers that hold nothing. Neither is built.

| window, in steps + rounds, fixed torus | seconds |
|---|---|
| **4 + 3** | 16.1 |
| 4 + 5 | 16.3 |
| 6 + 8 | 20.9 |
| 8 + 3 | 23.0 |

We did not get the starved cluster again, so the case for which this was built is **unmeasured**.
