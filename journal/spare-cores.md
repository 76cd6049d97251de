# A comparison on all of a machine's cores

## The problem

A verdict on Chicago Regional over four hours should take five minutes on 32 cores. It has ten lines of runs, each of which had one core. An iteration of the whole network cost about 270 core-seconds,
and the work ended with two loadings and two sets of skims, one after another. Core-seconds here are from profiles on five busy cores, once each.

## Forks that only gridlock had blocked

**The wrong guess was that searches cost most.** A loading was on course for about 190 core-seconds, half of them in choice at forks. The study's first two loadings had locked up, and left 2,923 forks with choice for good.
Only 121 had a full exit in its last. With those alone a loading takes 38, the gap is 0.89% for 0.91%, and the hours are 387,779 for 388,018. So a comparison forgets the others, once.
Any that matter are blocked again, and a verdict waits for that. A study of few forks, or one that never locked up, keeps them all, since choice may be just what keeps their exits from filling.

## Spare cores

That leaves 60 core-seconds in the replanning and 20 in the admission.

| option | why, or why not |
|---|---|
| Each run on all workers in turn | Its regions kept 7 of 32 cores busy |
| A pool with a thread for each core | Not built. Loadings cannot use it, and would have to share their cores with it |
| **A tick's tiles go to the cores that have no run** | These runs have under ten ticks, so lock step needs no history. `verify` still uses the sequential engine |

The two tipped loadings, the two results folders and the counts of volumes now go side by side too. Skims are encoded in eight blocks at once. With four blocks for each thread they passed the test's bound on memory.
These changes were not timed apart. Together they keep 15 cores busy in a comparison, and 21 in a ranking of three projects. A loading still has one core, and so has each of a region's two desks.

On four idle cores at `b9162d4e`, once each, the example town took 0.7 s to study, 0.9 to calibrate, 4.3 to compare, 3.9 to rank and 0.05 to measure.

## Measures and chance

`measure` took a comparison's winners and losers from one seed, so nearly every zone was one or the other. The loadings that count volumes now also sum their trips, by origin, class and whole km/h.
Emission rates run straight between speeds, so that loses almost nothing. For a lane in Chicago Sketch, 174 of 386 zones then gained with 99% confidence. Three lost, by a fraction of a second a trip, which is about
as many as chance lets through. So the page also asks for a second.
