# The load metric

## The problem

A balancer needs to know who has too much to do, and under Time Warp both obvious answers are wrong. A worker with time to
spare runs ahead and is rolled back, so it uses as much processor time as the worker that holds everyone up. And all workers
commit at the pace of one GVT, so committed events a second say what a worker was given, not what it could take.
[prior-work](prior-work.md) has what others tried.

## The choice

Two things are measured apart, and the balancer lowers the largest ratio of the first to the second.

- **Demand** belongs to a tile: the processor time of its committed events for each tick. The kernel times each visit, and
  credits the time only as the events commit. It is scaled by the machine's speed, and travels with the tile.
- **Capacity** belongs to a worker and its machine, and comes from the operating system and a small timed loop. It never
  looks at events, so neither waste nor waiting lowers it.

The rival, `--balancer cpu-time`, counts executed events in place of committed ones. That is one `match` in `demand.rs`; it
has the same capacities, smoothing and planner. We could have left it without capacities, as a plain CPU-time balancer is,
but it would then lose for a second reason.

## What the metric is worth

`benchmarks/balancing/run rollback`, 30 workers on an idle 32-core machine, commit f42616d:

| pacing | balancer | seconds | undone, median worker |
|---|---|---|---|
| off | committed | 2.97, 2.78, 2.70 | 17 to 18% |
| off | cpu-time | 6.72, 6.77, 6.25 | 71% |
| off | none | 6.56, 6.26, 6.20 | 70 to 71% |
| adaptive | committed | 3.30, 2.57, 2.54 | 7% |
| adaptive | cpu-time | 2.80, 2.54, 2.54 | 8 to 9% |
| adaptive | none | 5.98, 5.79, 6.01 | 7 to 9% |

Without pacing, the CPU-time balancer moves as many LPs as there are and gains nothing: it stays at 2.9M committed events a
second, where the committed one reaches 7.1M. **With the usual pacing the two are equally good**, since pacing holds waste
under a tenth. The committed metric is what keeps balancing from depending on that.

**Our wrong guess** was that any loosening would show the collapse. It took some finding (single runs, 30 workers, with heavy
LPs costing six to ten times the rest):

| pacing | undone with no balancer | committed | cpu-time | none |
|---|---|---|---|---|
| step 0.05 mean delays, lead 64 | 2% | 2.2 s | 2.1 s | 5.5 s |
| step 0.15, lead 32 | 11% | 2.0 s | 1.9 s | 4.7 s |
| step 0.4, lead 8 (a longer run) | 47% | 2.4 s | 2.3 s | 5.3 s |
| step 0.1, pacing off (the same) | 65% | 2.8 s | 5.2 s | 5.2 s |
| step 1.0, lead 8 (longer still) | 83% | 37 s | 41 s | 20 s |

As long as the light workers still sleep a little, they look lighter, and each move lessens their waste, so CPU time finds
its way. It is blind only once waste fills all their spare time. The last row is a loss for us: a step of a whole mean delay
makes waste whatever the placement, and spreading the heavy LPs made that run nearly twice as slow as leaving them. We did not
find out why. No metric mends a pace that wrong, and the adaptive one does not choose it.

## Making the measurements usable

The first version averaged each tile's nanoseconds over the last two reports, and took a worker's capacity as running time
over runnable time. On paper it never thrashed. On the real system, on even load, it moved 106,000 of 500,000 LPs and made the
run 23% slower. We logged what it saw, and changed four things.

1. **Counts and timings are averaged apart.** A worker's cost for each event varied by 5 to 14% on a busy machine, with a
   correlation of only 0.19 from one report to the next: nearly pure noise. Event counts are exact. So demand is a count with a
   short memory, times a cost with a long one.
2. **Capacity is a median of nine reports.** Saving a checkpoint takes cores for a few reports, and the average followed it.
   The price is 0.75 s before a slowdown is believed.
3. **A period is so much work, not so much time.** While GVT crept, a report held a burst from one worker and nothing from the
   rest, and imbalances of 8 to 13 appeared. The moves slowed GVT further: one such run on an overloaded machine moved 3.4M
   LPs, and was given up after 100 s. Now reports add up until some worker has committed 50 ms.
4. **A little queueing is not a slow core.** Workers that slept often showed a share of 0.6 to 0.85 on a machine that was two
   thirds idle, since all that they measured was how long waking takes. Counting all sleep as capacity cured that, but then a
   slowed worker's share swung from 0.39 to 0.59 as it was relieved, and tiles came back to it. The two are now blended by
   how much the worker queues, and that share stays at 0.38 to 0.40.

With the first three, even load moved 29,000 LPs and cost 5%; with all four, 12,000 and 3% (single runs, on an idle machine).

Where workers share cores they queue behind each other, so capacity is taken for the machine: what its workers got, plus
idle time, plus a part of what other programs took. Without that last part a machine with outside load would never look
idle, and each tile taken from it would lower its capacity further.

## When the night is short

The planner that moves tiles between machines ([planner](planner.md)) needs to know of a slow one within a few reports.

- **Speed is the time of an event**, on a model with a map, where the torus gives every machine the same mix of events. The timed
  loop meets no cache or memory, and is kept for other models. On 100 virtual machines, speeds in one report had a spread of 20%
  (the standard deviation of their logarithm). Against the next three reports, the last report alone was out by 10.5%, and averages
  that keep 0.5, 0.7, 0.85 and 0.95 of the past by 9.0, 8.7, 8.6 and 8.8%. So the memory is 0.8, and about 9% cannot be foreseen.
- **Our wrong guess** was that a median of three reports would do for the cores that a machine can get. An agent that merges parts
  takes a core for three reports, which looked like outside load: on even load, with three agents of one core each, half of all
  LPs moved. The agent's own time now counts as ours and the median is of five, and the same case moved 15%. Its cores' speeds
  still swing by 30% for half a second at a time, since other work shares the host.
- **Stolen time is read from `/proc/stat`.** On the cluster the machine that lagged most often did not have the slowest events. Our
  explanation, not checked, is that the kernel's timing leaves out long interruptions, while a thread's clock may count them as running.
- **A machine with busy loops was credited with too much** once it had been relieved, so tiles came back to it. It is now
  credited, for the time that its workers sleep, only with the rate that they get while awake. On paper that made 8.6 s into 7.4.

## Not tried

Forecasting from the trend or from pending events. On the torus a drifting hot spot hardly changes a worker's load, so there
was little to forecast. Messages are charged only through the time of the visit that sends them.
