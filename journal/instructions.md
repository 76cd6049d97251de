# Is a fifth left to take from the main job on one machine?

**The problem.** On 32 cores the main job took about 21 s and 587 core-seconds, and the target was 0.8 of `211d5a8e` in both. A prototype had needed 570 instructions for an event, against our 830.
**The target was missed.** The job takes [as long as it did](../docs/evidence/performance.md#against-the-last-release), within the noise.

## Where the time goes

This is a release build of `5bfc0b4b`, with an eighth of the city on four workers, so that each had as much as on 32. The machine was busy with other work.

| | share of the samples |
|---|---|
| The batch's loop, with the handler's usual path | 30% |
| Filing and sorting | 9% |
| Moving and delivering pending events, with all of `memmove` | 8% |
| The rest of a visit, which is mostly prefetching | 7% |
| The handler's other paths, routing among them | 6% |
| Copying history out | 5% |
| The operating system in workers, half of it clearing pages | 6% |
| The rest of the workers' time, in which no function has 1% | 15% |
| Agents and the client | 14% |

In `one_core` no instruction of the loop had over 3% of the samples. We found no large item that [the earlier entries](memory-traffic.md) had overlooked.
With 24 small workers that undid 4.4% of their events, as on a cluster, undoing took about a tenth. So that got most of the attention.

## Each change to the kernel by itself

These are `one_core` on 62,500 intersections for the whole morning, with huge pages. The versions shared each of four cores, and a figure is the mean ratio of their user time. A change under 1.5% is not shown to be any.

| | step, s | time | |
|---|---|---|---|
| A visit prefetches where it will append rows and far events | 14 | 0.99 | Kept |
| The history remembers which visit was last undone | 48, which undoes 4.5% | 1.00 | Kept. The search fell from 1.75% of the samples to 1.2% |
| A rollback asks for an event's changes one event earlier | 48 | 0.99 | Kept |
| Each anti-message and late event prefetches its LP's newest entry | 48 | 1.01 | Dropped. Reading the LP's record to find the entry costs what it saves |
| Steps of 20 and 26 s in place of 14 | | 0.98, 0.97 | |
| A step that changes by 15% after every eight | 18 | 1.02 | |

An LP's history is a chain, so a rollback still waits for memory once for each event.

## The step

These are the main job on 32 idle cores, with the pinned digests. The ways in one table took turns, and the machine grew a tenth faster during the first.

| `5bfc0b4b` | seconds | core-seconds | undone |
|---|---|---|---|
| The default | 21.6, 20.8, 19.7 | 592, 558, 518 | 0.85% |
| `--step 14000` | 20.5, 21.0, 19.1 | 562, 555, 502 | 1.1% |
| `--step 17000` | 21.3, 20.0, 19.1 | 583, 547, 507 | 1.6% |
| `--step 21000` | 19.6, 19.3, 19.2 | 549, 518, 510 | 2.3% |
| `--lead 3` | 21.4, 20.2, 19.5 | 576, 555, 516 | 0.9% |
| `--balancer none` | 20.4, 20.7, 20.3 | 542, 563, 531 | 0.85% |

So the controller's step seemed too short. It allowed 0.7 undone events for each tile in a step, and we tried more.

| `8a3de79a`, for each tile | seconds | core-seconds | undone |
|---|---|---|---|
| 0.7 | 20.3, 20.2, 20.4 | 553, 554, 557 | 0.8% |
| 5 | 20.5, 19.3, 20.0 | 571, 542, 556 | 1.9% |
| 12 | 21.4, 20.0, 19.8 | 584, 563, 560 | 3.0% |

That gained less than the fixed step had, and with 5 the four smaller cities took up to 4% more core-seconds. We blamed the changes of the step, each of which puts the two colours out of phase.
So a small change was made to wait for 32 steps. A first round, in which the host withheld cores, took 32.5, 22.1 and 21.4 s.

| `02f08c17` | seconds | core-seconds | undone |
|---|---|---|---|
| 0.7 | 20.8, 20.5, 20.6, 21.0, 20.6 | 555, 544, 555, 556, 552 | 0.9% |
| 0.7, and small changes wait | 20.9, 20.5, 20.7, 20.8, 20.4 | 562, 544, 558, 559, 546 | 0.8% |
| 2.5, and small changes wait | 20.3, 19.7, 20.5, 19.7, 20.2 | 542, 534, 556, 517, 539 | 1.4% |

**The guess was wrong:** waiting gains nothing, and was dropped. An allowance of 2.5 went in, as `395431e9`. It took 0.97 of the time and of the core-seconds here, and cost three smaller cities up to 2% in core-seconds.
A worker's peak rises by about 20 MiB. It was timed without the waiting only in the comparison with the release, which did not confirm the 3%.

With it, on 32 idle cores:

| `tidewarp run SCENARIO --no-report` | `211d5a8e`, seconds | `77355c2f`, seconds | median core-seconds | median peak of a worker, MiB |
|---|---|---|---|---|
| **The main job** | 21.1, 21.4, 21.3, 20.7 | 20.0, 21.2, 21.2, 20.6 | 579; 575 | 353; 373 |
| `other-seed` | 2.86, 2.68, 2.85, 2.83 | 2.82, 2.81, 2.76, 2.76 | 68; 66 | 143; 146 |
| `gridlock` | 1.82, 1.71, 1.81, 1.84 | 1.79, 1.83, 1.84, 1.88 | 40; 39 | 107; 113 |
| `jumping` | 5.27, 5.12, 5.05, 5.16 | 4.76, 4.91, 5.00, 4.97 | 114; 113 | 178; 208 |
| `phold-no-locality` | 1.10, 1.19, 1.15, 1.14 | 1.09, 1.18, 1.14, 1.17 | 29; 28 | 34; 36 |

**A hundred machines took it out again.** These nights had 200 workers, and took turns on busy hosts.

| | seconds | share that committed | a worker's peak, MiB |
|---|---|---|---|
| `5bfc0b4b`, with 0.7 | 23.8, 30.4, 20.9, 24.4 | 0.96 to 0.97 | 205 to 241 |
| `318c9a8d`, with 2.5 | Twice unfinished after 60; 37.2, 23.8 | 0.73 to 0.96 | 275 to 393 |
| `43004d02`, with 0.7 again, ten minutes later | 30.7, 20.5, 20.2 | 0.97 | 197 to 220 |

The peaks suggest that long steps filled the workers' budgets, and so met the stall after a retreat. We did not trace that.

## The build

**One codegen unit with fat LTO was rejected.** The program had not been built after 20 minutes on 32 idle cores, where the present profile took 4.5. So the whole job was never timed with it. In `one_core` it gave 0.99.
The libraries that compress frames, encrypt, and encode rows already choose AVX2 when they run.

## What is left

- A fifth would need fewer bytes or instructions for each event. The known ways are a smaller entry in the log, an event that carries its place, and larger tiles. The earlier entries put each at a few per cent.
- Workers wait for neighbours for about 15% of the time, and a longer lead does not turn that into work.
- The [stall after a retreat](walls.md) is still there, and was not reproduced. Our guess, from the code alone, is that the new reach is half the distance from GVT to the worker's latest event.
  That can be a few ticks when GVT has just caught up, though the memory was filled over a far longer span. Measuring from the last poll's GVT is untried.
