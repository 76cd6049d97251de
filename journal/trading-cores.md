# Why 32 workers on 32 cores wait for a fifth of the time

## What a trace showed

In the main job at `6798991c`, of 25.6 s, the mean worker waited 4.5 s for its neighbours. The path had 18.7 s of work, 3.2 s of waiting for a core and 2.0 s of cutting.
This is the busiest worker's time on a core over the mean's, summed over windows of virtual time. A step is about 12 ms.

| steps in a window | 2 | 4 | 10 | 40 | 200 | the whole run |
|---|---|---|---|---|---|---|
| busiest over mean | 1.42 | 1.30 | 1.23 | 1.18 | 1.15 | 1.11 |

We took that for load, and evened out the workers' counts of events. In periods of 150 ms the busiest then had 1.05 times the mean's events, against 1.15 before. **But it still took 1.19 times the mean's time.**
So the cores differ. A loop of arithmetic on such a virtual core takes up to 30% longer for 0.1 to 0.3 s at a time, on each core at other times. We think that is the core's other hyperthread.

## Options

These are of the main job's peak (`--peak`) on 32 cores, in turn, with the right digests. The first two of six rounds were disturbed by the host, and stand in brackets. The build had no link-time optimisation.

| | seconds | waiting for neighbours in the last four, s |
|---|---|---|
| As it was: blocks dealt along a curve, so that nearly all workers are neighbours | (8.77, 7.47), 7.50, 7.20, 7.31, 7.41 | 1.16 |
| **A torus of the workers**, with a sixth of the frames and 1.10 times the mean's events | (7.92, 9.38), 7.51, 7.45, 7.17, 7.21 | 1.04 |
| And a worker that has not waited for 15 ms trades cores with one that is waiting | (7.62, 8.08), 7.66, 7.08, 6.78, 7.21 | 0.82 |
| The same after 5 ms, with a lead of 3 | (8.26), 7.57, 6.92 | 0.70 |
| The torus, counts of events evened out to 5%, and the agents' tasks at nice 6 | (8.43), 7.29, 7.35 | 0.99 |

The torus alone gains nothing that these runs can show. Trading takes a fifth off the waiting and about 2% off the time, which is less than the spread of the runs. The work on the path fell from 5.0 s to 4.6,
but its waiting for a core rose from 1.0 s to 1.3: the agents' threads settle on just the cores that waiting workers leave. So a worker was made to trade half as often after each hop that took over 1 ms.

On [the whole job](../docs/evidence/balancing.md#on-one-machine) that took 0.7 s of work off the path and put 0.6 s of waiting for a core on it, and the times were level.
**So trading was taken out.** It is in `3344cc0e`. It might pay if a worker could tell that a core is really idle. The torus stays, for its fewer frames.

These were run once each, on another machine, where the default took 9.32 and 7.66 s.

| | seconds |
|---|---|
| Workers evened out to 4% by their time, which moved 321 tiles | 8.24 |
| To 3% by their counts of events, which moved 99 | 7.83 |
| Cells of 4 by 4, evened out to 5% | 8.87 |
| Steps that undo 1.4% and not 0.8% | 7.62 |
| Three threads for each agent's tasks | 8.18 |
| Those tasks at nice 19, a lead of 4, and evened out to 4% | 8.22 |
| 16 workers, whose events took 177 ns and not 193 | 12.10 |

While the host withheld a third of the time, the default took 15.5 s. Tasks at nice 19 took the same, and with each worker pinned to a core 15.0. Yielding in a loop in place of sleeping took 26.2.

## What is left

Half of any waiting that is taken away comes back as slower events, since a core that idles leaves more to its hyperthread and its cache. And the agents' and the client's work runs in the workers' gaps:
all the processes together kept the cores busy for 83% of the main job, its start and end included. So even perfect balance could gain at most about a seventh. More must come from cheaper events, cuts and rows.
