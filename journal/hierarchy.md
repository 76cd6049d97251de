# What replaces the fans' sweeps, and where should a large study start?

## The problem

A study of the main job's city cost about 43,000 core-seconds. Its first replanning took 3,723 of them, and each later one 1,862. By `perf`, the [fans'](fans.md) sweeps were 50% of the first
and 63% of the second, and following and timing routes 13% and 16%. A sweep reaches as far as its fan's longest trip, so it cost 40 to 60 ms however few trips searched.
And on empty roads the city's own routes already had a gap of 14.5%, which took a loading, 25 million proposals and 22 million switches to mend.

## The choice

- **One contraction hierarchy of the empty roads** gives a fan's 64 lanes of times only where a search asks. It is never customised, which is what [an earlier trial](router.md) found too dear.
  A run builds it, [district by district](district-hierarchy.md), and writes it as a table. Each machine reads that once, and keeps it on its shelf for the whole study.
  At full size a prototype had 13 million hops, took 100 to 118 core-seconds, and made a fan cost 12 ms with all its routes or 3.5 ms with a tenth.
- **A large synthetic city starts on its fastest routes.** An import has those already, or has its user's.
- **A replanning follows and times a route once,** unless a rule, a closure or a full exit bears on it.
- **A search's bounds are inflated** by a sixteenth, and by half the trip's own share of delay, up to a half in all.

The gap is still found by exact searches with landmarks. Where any rule bears on routes there is no hierarchy, as there were no fans.

## What each change gains

These are core-seconds on the city of `--set city.intersections=130000 --set demand.trips=2600000`, once each. The prototype had one worker on a shared machine, where the same work varied by 15%.

| prototype | first plans | replanning 1 | admission 1 | replanning 2 | admission 2 | gaps, % |
|---|---|---|---|---|---|---|
| Sweeps | 5 | 134 | 51 | 70 | 15 | 17.9, 1.02 |
| The hierarchy, with the same digests | 6 | 115 | 57 | 41 | 14 | 17.9, 1.02 |
| And one pass, with the same digests | 6 | 99 | 53 | 33 | 14 | 17.9, 1.02 |
| And the fastest first routes, with a floor (below) | 20 | 47 | 11 | 27 | 8 | 7.8, 0.49 |

The inflation was tried alone in a router by itself, after the first loading at full size. A search took 54 µs with a sixteenth, and 30 µs with half of the delay added, which kept 99% of the saving.
An eighth or a quarter for all gave 50 and 42 µs. A quarter or the whole of the delay gave 37 and 26, and the last lost 2% of the saving.

The real thing was timed by each run's `cpu_s`, on a machine with four to eight times as many busy threads as cores, where the same work varied by 30%. Later runs' figures include up to 10 core-seconds of the agents'.

| | hierarchy | first plans | replannings 1 to 4 | admissions 1 to 4 | gaps, % | vehicle-hours |
|---|---|---|---|---|---|---|
| Before | | 7 | 180, 79, 61, 56 | 44, 15, 13, 15 | 17.9, 1.02, 0.50, 0.32 | 445,388 |
| Now | 3 | 26 | 45, 31, 36, 40 | 14, 13, 13, 16 | 7.9, 0.60, 0.28, 0.18 | 444,956 |
| Now, but from the city's own routes | 7 | 6 | 133 | 71 | 17.9 | |

So finding routes costs half of what it did, and each gap comes an iteration sooner. The full city was not run again.

**A city that nothing was tuned on** had 70,000 intersections, four times as long as wide, with three rivers, the seed 11, and 2.1 million trips of 25 links. Its replannings took 6 and 13 core-seconds, where they had taken 29, 27, 24 and 24.
Its gaps were 0.19% and 0.12%, where they had been 11.9%, 0.46%, 0.32% and 0.24%. It converged after two iterations at 199,891 vehicle-hours, where it had taken four to end at 200,080.

On a third city, of 40,000 intersections with short trips, one worker and three gave one digest, and `check-gap.py` found the same times for all of 3,354 trips.

## What failed, or was not built

| idea | result |
|---|---|
| The crate `fast_paths` | It took 7.5 core-seconds for the small city's 803,000 hops, where a prototype of ours took 4.6 for 840,000. It has one thread, and answers only its own queries |
| A hierarchy on each machine | It would add about 10,000 core-seconds on 100 machines. |
| A hierarchy for each case of a comparison | Not built. A region of 42,000 trips was replanned in 16 and 12 core-seconds by landmarks alone, and in 22 and 13 by sweeps |
| 32 or 16 lanes, to stay in the cache | The fastest routes took 9.8 to 11.5 µs and 12.7 µs each, for 9.2. For a tenth of the trips there was no difference beyond the noise |
| AVX-512; trips sorted by direction | 8.6 and 8.8 µs a trip, for 9.8. It is probably bound by memory |
| A floor: no search for a trip that is delayed by under 1% | Those are 66% of the trips and hold 4% of the gap, but their searches are the cheap ones. It was left out |
| First routes found origin by origin | 85 core-seconds for 20, since tiles take turns and the fan is lost. A tile's first event now finds them for all of it |

## What is left

In the third replanning, 23% goes to the lanes' times, 19% to the searches, 21% to following and timing routes, and 7% to the gap. A third of the trips then search by chance, since so much of the gap is in detours that no longer pay.
Only a trip that has left its fastest route can gain so. If a plan said whether it has, the rest would need no lanes at all.
