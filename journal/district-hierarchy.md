# How can a hundred machines build one hierarchy?

## The problem

At `bc483fef` one worker built the main job's [hierarchy](hierarchy.md) on all its machine's cores. On 97 machines of two cores that took 78 s, with the cluster 94% idle.
The first 30 s of it were thrown away: the worker was in one call of its model, and was taken for stuck. The same happened on four cores of one machine, where the run took 56 s.

## The options

| | why not |
|---|---|
| Build it beside the first loading | The first plans need it |
| Share out each round of the same algorithm | It has hundreds of rounds, and each needs the whole graph as the last one left it |
| A run for each stage | Each run costs seconds on a cluster, and every reader would need them all |
| **Districts, in the stages of one run** | Chosen |

An intersection whose neighbours all lie in its district can be contracted there, since a witness that is found in a part of the map is a witness. Each district leaves its border and the last sixth of the rest,
and sends their legs as events to the next stage, which has a sixth as many districts. The numbers are odd, so that one stage's borders lie inside the next one's districts.

## The trials

All are of the main job's city, in a program by itself, on one core of a crowded machine, once each. The last column counts the hops down that 200 drawn fans of 200 trips needed, which is what a replanning pays for.
Every variant gave the same 40,000 trips' times in sum.

| | core-s | longest district of each stage, s | hops, millions | hops for a fan |
|---|---|---|---|---|
| Rounds of independent intersections, as it was | 56 | | 13.0 | 52,400 |
| One district, with ranks brought up to date only when drawn | 58 | | 13.2 | 55,000 |
| 245, 41, 7 and 1 districts | 25 | 0.08, 0.14, 0.52, 0.81 | 13.2 | 54,500 |
| **The same, and ranked by the full witness search** | 26 | 0.07, 0.18, 0.66, 0.74 | 13.2 | 52,800 |
| With neighbours ranked anew after each contraction | 49 | 0.16, 0.28, 1.11, 1.31 | 12.4 | 50,800 |
| With a level counting half as much, and searches of 100 | 28 | 0.07, 0.19, 0.71, 1.61 | 13.5 | 59,400 |
| With levels forgotten between stages (and raised in the queue at once) | 23 | 0.06, 0.17, 0.55, 2.20 | 14.1 | 76,600 |

We had expected borders to spoil the hierarchy, and the last stage to be most of the work. Neither is so. And **districts alone more than halve the work,** since each fits the cache.
The real run takes 14 s on four crowded cores, with the graph and the table.

## Long calls

The worker timeout cannot tell a long search from an endless loop. To cut events smaller only moves the limit, since one search in a locked city can be a thousand times dearer than the usual one.
So a model says so itself, by `note_headway`, which sets a word in the worker's shared memory. Replannings and desks call it for each trip, and a contraction for each intersection.
