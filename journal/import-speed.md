# Importing a region in seconds

**Problem.** A region of 39,000 links and 1.3 million trips took 160 s to import, and printed nothing meanwhile. The goal was 15 s.

**The first wrong guess was the benchmark.** `benchmarks/import/make_region.py` first made a region of that size with freeways and
arterials, and the old import took only 12 s over it. Contraction hierarchies are quick where a few roads carry every long trip. On
a grid of equal streets they are not, and the same import took over six minutes. So the script makes both, each with 1,790 zones.

| On four shared cores, one run each | Freeways | Grid |
|---|---|---|
| Contraction hierarchies, and no trial run (49da2ab) | 12 s, 24 core-seconds | 369 s, 750 core-seconds |
| A tree from every origin in every round, and a trial of 8 million traversals | 24 s, 39 | 26 s, 45 |
| Some origins in each round, and a trial of 4 million (kept) | 6.9 s, 16 | 9.0 s, 23 |
| The same, in a release build (two runs each) | 5.9 to 6.2 s, 14 | 7.1 to 7.3 s, 18 |

The machine was busy, and the first two rows shared their cores with other work of ours, so core-seconds are the fairer figure. The
first and last rows are release builds, and the others are the tests' build. Simulating the grid on the same cores takes 7.8 s.

## Routes

A table has few origins and many destinations, so one tree by Dijkstra's method serves hundreds of trips, and its cost does not depend
on the shape of the network. We expected that to be enough, but it made the easy region slower. Round k moves one trip in k, so a
hierarchy does 3.6 rounds' work in 20 rounds, while the trees were all grown 20 times.

Now only some origins take part in a later round, and each moves more of its trips, so the share is still one in k. Too few origins
would make the volumes swing. The gap here is the static one after 20 rounds, and the region has 1.5 times its demand:

| Origins in a round, at least | Region: gap | Core-seconds, with finding the gap | Chicago Sketch: gap |
|---|---|---|---|
| All | 0.16% | 39 | 0.38% |
| 300 (kept) | 0.20% | 17 | 0.37% |
| 100 | 0.19% | 12 | 0.63% |

`ORIGINS_IN_A_ROUND` brings the others back. Against the published equilibria, the volumes' error is now 11.0% for Sioux Falls, 2.5%
for Anaheim and 3.4% for Chicago Sketch, where it was [10.7%, 2.5% and 4.0%](imported-routes.md).

The hierarchy stays for plans, where nearly every trip has its own origin. The choice goes by counts and never by a clock, so every
machine writes the same file. Its threshold is a rough estimate from the costs above. We did not cut the rounds, as `assign` might
allow: the later ones are now cheap, and a plain `run` needs them.

## The trial run

The run that chooses `end` took 16 of the region's 23 s, on one core. Running it on workers would have made the importer depend on
the whole cluster. Instead a large trial keeps one trip in n. Samples usually shrink storage by a power of 0.75, so we tried that too.
Each cell is the last arrival and, in brackets, the forced releases for 100 trips:

| | Every trip | One in 8, storage in proportion (kept) | One in 8, storage by the power 0.75 |
|---|---|---|---|
| The region | 09:10 (0) | 09:08 (0) | 09:08 (0) |
| Chicago Sketch | 10:58 (0.05) | 10:58 (1.0) | 10:55 (0.2) |
| Anaheim x2 | 11:13 (0) | 11:07 (3.6) | 10:55 (1.1) |
| Lima x3 | 09:29 (1.6) | 08:57 (6.9) | 08:43 (2.5) |
| Sioux Falls in 90 minutes | 12:34 (0.1) | 11:48 (2.2) | 09:15 (0) |

The usual power hides the queues that block each other, which are what the trial is for. In proportion, the morning is up to 21% short,
so a sampled trial adds half as much again in place of a quarter. Its forced releases would warn of gridlock where there is none, so it
gives no such warning. That was a loss, so [the whole was then run if the sample locked up](bugs/large-import-hides-gridlock.md).

## Bounding it

That second run was 29 of Chicago Regional's 49 s, and five minutes on Philadelphia. So we measured what a sample can tell of a
gridlock. Each cell is the hours from the start to the last arrival, and a star marks a warning of gridlock.

| One trip in | 1 | 5 | 10 | 20 | 40 | 100 | 300 |
|---|---|---|---|---|---|---|---|
| Chicago Sketch | 4.0 | 3.9 | 4.2 | 4.0* | 3.9* | 3.4* | 3.8* |
| Chicago Sketch x2 | 18.2* | 10.5* | 8.6* | 6.1* | 6.0* | 6.0* | 6.3* |
| Chicago Regional in 2 hours | 14.7* | 7.8* | 7.1* | 6.3* | 6.2* | 7.1* | 8.3* |
| Chicago Regional in 4 hours | 26.8* | 11.8* | 9.9* | 9.6* | 9.2* | 9.1* | 11.3* |
| Sioux Falls in 1 hour | 20.9* | 9.7* | 8.0* | 6.8* | 5.4* | 3.8* | 5.0* |

We had thought one in 20 the thinnest that is of use. But where traffic flows, even one in 300 is within 15%, so a sample is now always
2 million traversals. No sample missed a gridlock, and the thin ones raised false alarms. In a gridlock the whole took 1.7 to 3.1 times
as long as a sample, but for Sioux Falls' 5.5, and that is small enough to be run whole. So the second run is gone. A sample that locks up says
that the whole may, and gets 3.5 times its length. That costs a later `end`: 31:00 on Chicago Regional, where the whole gave 26:00.

With that, and with TNTP's trips parsed on all cores, Chicago Regional took 17.2, 10.0 and 11.0 s in the tests' build. The release build of `ca1633c`
took 41.0, 36.6 and 37.8 s, in turn with those, on the same eight cores of a busy machine. The parsing is about 1 s of the gain.

A release build on eight idle cores took 6.3, 5.3 and 5.4 s, which **misses** the goal of 5 s. Grouping the trips and freeing the routes then left the first thread, to no gain that shows: on another such machine it took 5.8, 5.7 and 5.6 s.

**Left undone.** Routing is about 13 of the 18 core-seconds, and the first thread works alone for over 2 s. The trial, CSV tables and MATSim's plans use one core each.
