# Why did the city lock up?

## The problem

The main job's city came to a gap of 1.5%, and then [locked up again](fans.md#at-full-size). Cities that were merely smaller converged in three or four iterations.
The smallest that we found to relapse is `benchmarks/study/bridges.toml`, with 500,000 trips, when it is given a large study's rules and 34 desks. Its gaps were 81, 16, 7.8, 5.5 and then **20.7%**.
The branches `trial/study-schedules` and `trial/study-impatience` have the switches for all the trials here. Each trial is one run.

## It was not the step

The first guess was an overshoot, since in a jam even a small step moves everyone. So 32 schedules ran side by side.

| `bridges.toml` | gaps, % |
|---|---|
| No trip's chance over 1 / *n* | 16, 8.3, 6.5, 5.7, **22.5** |
| Steps of 20, 2, 1, 1, 1 | 16, 8.9, 7.6, 6.9, 6.7 |
| No rule for hidden queues | 16, 7.4, 5.4, **19.1** |
| One desk | 18, 7.3, 5.1, 4.2 |
| Storage from 800% down, in eleven variants with choice | Ten relapsed, to between 11 and 37% |
| 800% throughout | Down to 1.8 in nine iterations |
| **No choice at forks** | 22, 7.8, 5.6, 4.7, 4.3, 4.3 |

Most that came near 5% locked up, but none did without choice. Choice cannot simply go: without it, Chicago Regional's first loading at the true storage had a gap of 29%, against 4.4%.

## Sparing choice

What locks is one block beside a queued freeway. Drivers leave the freeway and join it again, until four local links are full and each one's first vehicle waits for the next.
The whole city's eighth loading had 21 such rings, all downtown. These rules were tried on the same plans, those of the fifth loading above.

| | forced releases | vehicle-hours |
|---|---|---|
| As it was | 2,266 | 105,700 |
| A full link that has sent no news counts as stalled | 2,349 | 105,700 |
| No detour through the intersection just left | 2,192 | 105,000 |
| **Only drivers whose exit is full choose** | 55 | 96,000 |
| **Nobody turns into a full exit** | 14 | 95,700 |

The last two also spare most of the searches at forks, which were four fifths of a loading's work in a downtown.
The question for 100 machines was whether they are enough at full size. **They were not.** Storage and steps were set by hand, and the step was 6 from iteration 6.

| iteration | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| storage, % | 800 | 400 | 150 | 100 | 100 | 100 | 100 | 100 | 100 | 180 | 145 | 125 | 110 | 100 |
| gap, % | 21 | 2.5 | 2.3 | 9.4 | 2.8 | 3.9 | 5.0 | 2.0 | 1.5 | 0.98 | 0.73 | 0.59 | 0.55 | 3.0 |
| turns, thousands | 0 | 3 | 22 | 302 | 240 | 521 | 547 | 319 | 349 | 33 | 39 | 51 | 89 | 779 |

That showed two more faults. Iteration 4 locked at forks that had no choice yet. And the last tenth of the storage multiplied the turns by nine. A freeway's link has just the places
that it needs to run at capacity, so it is "full" while it flows, and its drivers poured into the side streets.

These trials drove one set of plans at 150%, in a cut-out of the downtown with 4.6 million trips.

| | forced releases | vehicle-hours |
|---|---|---|
| The two rules above, and stalled links | 59,271 | 1,179,000 |
| **Choice wherever an exit was delayed by 10 s** | 5,038 | 934,000 |
| **And a driver who has stood for a minute grows impatient** | 4,428 | 930,000 |
| **And nobody leaves a wide or long road before standing for 30 s** | 233 | 893,000 |
| The same with 10 s, four times the impatience and longer searches | 2,715 | 920,000 |

Impatience alone took a loading of `bridges.toml` from 998 forced releases to 190. Asking 30 s of drivers on local streets too gave 1,475.
The same plans of the cut-out still locked up at 100%, with 174,505. So a large study comes down from 800%, and has its last levels at 105 and 102%.

## At full size

With default options the city then [converged in ten iterations](../docs/evidence/performance.md#a-study-of-the-main-jobs-city), the last two at the true storage. After the first, no loading had over 80 forced releases.
A queue for each turn was not needed for that, and was not tried.

**It made iterations slower.** A delay of 10 s is often only luck at a signal, so 420,000 intersections got choice, where 25,000 had been blocked. With those few, an iteration took 49 to 67 s, against 71 to 92 before.
With all of them it takes 84 to 113. Every machine walks all their ways on one core, twice in each iteration, and every vehicle winds their clocks. The profiled machine was idle for 64% of the time.
Asking for the delay in several bins in a row should win that back. It would change the study, and there was no cluster left to show that it still converges.

Link times now have a profile only for each delayed link, and volumes are decoded once in each iteration, where it was three times. Neither gain was measured.
The fans' sweeps are about half of a later replanning, for the few trips that explore. Letting whole fans explore, or none of their trips, has not been tried.

A second set of agents on the same machines began the same study, with one agent killed each minute. Its first three runs had the calm digests, through two recoveries.
It was then cancelled, since it slowed the first study too much for that to end in time.

A ranking of `benchmarks/study/projects` followed, with `--region 4 --seeds 2 --iterations 2`, while a machine lost power each minute. **It did not finish** in the 280 s that were left.
It made 66 runs with three recoveries, and drew regions of 42,000, 283,000 and 865,000 trips. An iteration of one case of its pilot took 0.1 core-hours, so five seeds of ten iterations
would take about 10 for each verdict. That is extrapolated, and there was no calm ranking to compare digests with.

## Level stretches

Chicago Regional over two hours now converges with default options, in 51 iterations and 5,500 core-seconds, at 453,595 vehicle-hours. The schedule by hand gave 454,443.

Halving the step when the gap is level was what Chicago's schedule by hand did. A step of 20 throughout left Chicago Sketch at 1.5% after 16 iterations, as did one that fell to 4.
One schedule by hand, which fell from 13 to 2, converged in 22, and sparing choice came under 1% in 25. The rule that was built still takes 31, and takes Sioux Falls from 17 to 9.
Sketch's hours rise by 5% until about iteration 18 under any step, and its gap falls only then. Sioux Falls' hours rise from 39,000 to 43,000 between iterations 4 and 17, at a nearly level gap.
So **a study that reaches 1% sooner also stops earlier in that drift.** The gap does not pin the hours.
