# When a comparison may give a verdict

## The problem

`compare` said "saves", with 95% confidence, beside a warning that a case had locked up or not settled. On a sample of 2% it found 465 hours of a benefit of 658.

## No verdict

Each of those warnings is now a doubt, which first makes the comparison iterate further, and then makes its effect `unknown`. The exit code stays 0, since the folder is whole and the other codes
mean that it is not. Refusing a study that has not converged was considered. But a comparison iterates its base anyway, and what counts is where that ends.

The gap alone is too strict. In a town with one bridge, drivers jump each other's queues for ever: the gap stayed near 6%, and the hours at 1,329 in all 80 iterations. So steady hours count as settled.
Its queues stand long enough to force up to a tenth of its vehicles on, which counted as gridlock. Steady hours alone do not clear it, since a gridlock that only forcing keeps moving can be steady too.
But the hours of that depend on how soon vehicles are forced, and a bridge's do not. So such a loading is driven again with four times the patience.

## Too few iterations

In Honolulu, `--seeds 3 --iterations 6` called three lanes settled at 55 hours, from 29 to 82. Twenty iterations gave 89, from 75 to 118. Under one seed the saving went 107, 69, 35, 65, 68, 46 and then up to about 95.
The step of 9 hours was under the three seeds' margin of 14, and so did not count. Nor does a bias halve with each doubling while the first large steps still swing.

| option | why, or why not |
|---|---|
| No verdict under 20 iterations | The sign was right, and an effect that never moves is exact after two. Released scripts fix small numbers |
| Settled only if nothing would be doubled | A project with no effect always has something to double, so it would settle only by luck |
| **Under 20, settled only if the last step is within the margin for rounding** | Chosen, with a warning. A ranking's clear place is no excuse either |

## A knife's edge

With its detour 5 s faster, 2 s faster, unchanged, 2 s slower and 5 s slower, one random fork takes 97, 198, 460, 873 and 1,099 hours. The seeds agree on any of these, so they cannot show it.
A bias for each exit would need as many loadings as a fork has exits. But the tie is always between waiting and driving round, so the last loading is driven twice more, with the queues at forks
misjudged by 1% either way. The margin is the whole difference, and not half, since the edge may lie on one side only.

## Rounding

On 24 projects with a closed form the median error was 0.12%, yet the interval held the figure on paper in only 15. It was often under 0.1% wide, because the seeds share the model's
whole vehicles and headways. So 1% of the effect is added. A project that changes nothing still gets exactly nothing.

## Samples

At 2%, a link of 900 an hour has a headway of 200 s. Hours saved by widening a neck that blocks a junction, over 8 seeds, in a prototype:

| neck, trips for its capacity | all trips | 2% | cloned over 10 minutes | over 30 |
|---|---|---|---|---|
| 3 km, 1,500 for 900 | 658 | 472 | 654 | 656 |
| 600 m, 1,500 for 1,200 | 300 | 131 | 297 | 299 |
| 1.5 km, 1,100 for 900 | 151 | 32 | 151 | 150 |

On Eastern Massachusetts a lane saves 765 and 763 hours under two seeds. A sample of 2% gave 650 and 765, and its clones 731 and 677. So clones remove the bias of small queues, and not the error of who was sampled.
The import therefore keeps the whole table where it has one. That is a second compiled file, outside `[files]`, so that it does not travel with each run of the sample.
