# Why did a study's loading cost 3.6 plain runs?

## The problem

A study of the main job's city took 43,000 core-seconds, and half of that was its loadings. On 100 machines a third of its 912 s passed before each run's first event.
A trial at `211d5a8e` took a loading apart:

| core-seconds | 130,000 intersections | full size |
|---|---|---|
| Plain run | 32 | 541 |
| With five-minute bins and delay tables | 33 | |
| A study's loading, with no forks | 44 to 49 | 911 to 984 |
| With a seventh to a fifth of the forks | 70 | 1,068 to 1,384 |
| With all the forks | 93 | 1,941 to 2,112 |

In the second loading at full size, 325,058 forks wound their clocks for 15,898 turns, and only 158 ever had a full exit. Before each loading and each replanning, one core of every machine spent 8 to 10 s on link times and the forks' ways.

## Fewer forks

[Sparing choice](sparing-choice.md) went to every intersection with an exit that was delayed by 10 s, which is mostly luck at a signal. The trial scored other rules at full size, by how much of the next loading's time before full exits they foresaw.

| a delay of | 10 s once | 30 s once | 60 s once | 5 s in 2 bins running | in 3 |
|---|---|---|---|---|---|
| Forks | 401,184 | 51,070 | 2,399 | 114,164 | 28,823 |
| Foreseen | 97% | 58% | 41% | 93% | 83% |

**The rule is now 5 s at four marks in a row, which is about three bins, or 45 s once.** With it the trial had 41,000 to 68,000 forks. It also took a short ladder of storage (800, 200, 150, 110, 100%), and locked at the last step with 9,274 forced releases.
It could not tell which change was to blame. So the ladder stays as it was, and the rule was tried on all of it.

The **jammed city** is `benchmarks/study/jam.toml`. Its first loading has 270,475 forced releases, so it comes down the whole ladder. Both studies began from the city's own routes, and converged in 13 iterations.

| iteration | 2 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|---|
| Storage, % | 800 | 300 | 170 | 130 | 112 | 105 | 102 | 100 | 100 | 100 |
| Forks at `8b6ebace` | 12,339 | 15,509 | 15,616 | 15,690 | 15,742 | 15,772 | 15,796 | 15,821 | 15,840 | 15,857 |
| Now | 5,070 | 5,827 | 5,890 | 5,949 | 6,032 | 6,067 | 6,083 | 6,097 | 6,106 | 6,118 |
| Forced releases then | 0 | 0 | 0 | 0 | 0 | 8 | 9 | 61 | 0 | 6 |
| Now | 0 | 0 | 0 | 0 | 11 | 0 | 7 | 0 | 9 | 18 |
| Gap then, % | 55.8 | 1.77 | 1.21 | 0.96 | 0.79 | 0.68 | 0.55 | 0.61 | 0.53 | 0.46 |
| Now | 55.8 | 1.77 | 1.21 | 0.96 | 0.81 | 0.64 | 0.56 | 0.50 | 0.47 | 0.42 |

They end at 202,702 and 202,697 vehicle-hours. Down to 300% their traffic was the very same.
With 15% of the trips bound downtown in place of 22%, no loading after the first had a forced release, which proves little. With 28%, `8b6ebace` itself locked again at 112%.

Of the cases that `benchmarks/verdicts/settling.py` draws, the first eight of each family have the digests that they had. None of them has sparing choice, so they test the faster code and not the rule.

**The rule is still unproven** on a locking city of another shape, from the fastest first routes, and at full size. Two cities of another shape did not lock, and the trial of a third was not finished.

## The loading itself

None of these changes a row: under the old rule for forks, the loadings and replannings that we compared had the digests of `8b6ebace`.
In a milder jam they took a loading with no forks from 25 core-seconds to 15, and one with 11,056 forks from 54 to 29. In the jammed city, with fewer forks too, the later loadings went from a median of 90 to 46.
Those are single runs on a crowded machine, by `cpu_s`, and the changes were timed only together. No plain run was timed beside them.
The jammed city has forks at a tenth of its intersections, where the main job's should have them at 2 to 3%.

| change | why it pays |
|---|---|
| **Fork code is called aside** | A handler whose context reaches no other function keeps it in registers. Four calls for forks spoilt that for every vehicle |
| **`BareLoading`** | A project may bring rules to the synthetic city, so a loading asked at run time, a dozen times for each link, whether it had any. Without a project or a region it is now compiled apart, as a grid. It costs one more copy of the model to compile |
| **A way's links have their numbers** | `links_along` bisected all ways for each vehicle at each fork, and took 10% of a study's samples. Now a way of one link does not ask |
| **Posts are sparse** | A tile with one fork had 80 bytes for each intersection, which every vehicle read. |

## The start of a run

We had blamed the link times. A profile of one iteration of the jammed city showed about 450 samples in the ways, besides those of generating their links, and about 25 in the times.

- **A replanning walks no ways.** It needs one fork's only for a sampled trip that waits in a hidden queue, and finds them then.
- **A loading's are walked on all the machine's cores, in the graph alone.** Each step used to generate its link's whole intersection, to learn two figures that only a driver who chooses needs.
- With fewer forks, the ways now have about 20 samples. Scaled to the main job's city, that is a few tenths of a second, and the link times take about half a second. Neither was measured at that size.

To let each tile find its own ways, it would have to know which far forks reach it, and nothing bounds that well. To make link times on their owners would need a further run, or a table that is larger than the rows.

## Not built

| idea | why not |
|---|---|
| Begin a large study at 800% | Its first gap is then 9.6% at full size, so it stays there for a second iteration, and has no fewer than now. A large city that does not lock would have eight iterations for four. The gain is one dear replanning |
| Write only changed routes | About 150 core-seconds in each iteration at full size, by the trial's estimate. Every reader of plans would need two runs, and every chain would have to keep both |
| Let the last loading serve as `final` | It is not known to be the last until its gap is. `final` has other bins and tables, and must be verified without choice |
| Leave out the last admission | About 1% of a study, and `resume --iterations` goes on from its plans |
| Put a way's link into one cache line, and measure a queue only when there is news | Fork code is still about a fifth of the jammed city's loading, so this is the next thing to try |
| Events of 32 bytes | A vehicle's route and detour alone take 24, and the other messages borrow its other fields |
