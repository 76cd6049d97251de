# The simulator audits each region

## The problem

A [region](regions.md) replays the traffic beyond it, and a formula reckoned what a project did to the queues out there. Each time that regions were tested, the formula lacked another rule of the road: the size of a truck, a lane group,
a queue on another approach, a link too quiet to have a row. Five settled verdicts were wrong for such reasons, and one had the wrong sign.

**A region gives a verdict only if its last routes, driven among all the trips, save the same hours at every place, change no queue beyond it, and leave nobody a gain that it did not see.**

## The options

| option | why, or why not |
|---|---|
| Another rule in the formula for each case | It is the cheapest, and each rule covers one case. This would have been the third round of them |
| [Compare the total among all trips](tested-regions.md) | The whole network's noise hides the effect. In a jammed city of 460,000 trips, a bridge saved 84 ± 8 hours in its region and 266 ± 466 in that total |
| **Compare place by place, against the seeds' spread** | Chaos is local, so most places are quiet. In that city the residuals that counted came to 0.8 hours |

A trial of the last had nine audits in a city, of three placebos, three bridges and three closures, and none raised an alarm. A residual of 2 hours that was planted on a random busy link was found 20 times of 20.
On the 50 noisiest links, 20 hours were found twice in 20, and 100 hours 19 times. Of 41 drawn networks the formula got four wrong, and the trial none.

## What failed

- **Hours alone are not enough.** Where a region has lost a queue in both cases, nobody changes route, and both loadings are the same. Only what drivers could gain shows it.
- **Nor are the region's own drivers.** [Those at a far arrow](bugs/region-leaves-out-those-who-wait-at-a-far-arrow.md) were never in it, so the other trips are asked too. Their sample is thin in a large city, and a generated city's seeds all have the same trips.
  One sampled trip could then stand for thousands under every seed alike. So each seed draws its own sample, and the two kinds of trips are tested apart.
- **We took a far queue that the region foresaw rightly for harmless.** An older test showed otherwise. A bypass emptied a queue just beyond a region, whose 215 hours the audit confirmed to within 2. The whole network gave 253, since trips that the region had left out were slowly moving into that queue.
  Each stood to gain only seconds, so the test of gains passed too. A changed queue beyond the region now counts by itself, as it did in the formula, but by the simulator's own times.
- **The tests of chance were too eager.** Swapping the base and the project under some seeds makes placebos at no cost, and 16 of 144 raised an alarm. Asking for twice the largest of the other placebos left 3. We first let a placebo silence all the places, and so the chaos of one jam hid a small, sure change elsewhere. Stricter choices of places are now tried in turn, and those that are sure always count. With over five seeds, half are swapped, since a real effect outlasts the swap of one in ten.
- **"Sure" was too easy.** Among 500 places that only swing, some place was sure by chance in 289 draws of 1,000, mostly for under an hour. Such a place must now be twice as sure as any in a placebo, or else stand out as a sum does, and 71 alarms were left. Asking two and a half times the placebos, and not twice, left 47. That has a price: a real 10 hours that swing by 10 are found in 67 draws of 200, where they were in 83. A sure half hour is still found in all.
- **A region that has failed cannot check the next.** The step between them is large, and forced a further doubling and another audit. So both are drawn again, and the first time at the same reach.

## What it costs

An audit is ten loadings of all the trips, ten of the region, and searches for a sample. In the trial it took 1.24 times those ten whole loadings. On the main job's city that should be 3.7 core-hours for each round, where a verdict took 2 to 3 in all. [At full size](speed-at-the-limits.md#three-audited-verdicts) a bridge's verdict then cost 7.4 in all.
Every further round has another audit. So the default budget rose from 50 to 70 billion links, which is room for three.

[The evidence](../docs/evidence/verdicts.md#regions) has the results on new networks.

## What is not known

An effect inside a far jam goes unseen if it is smaller than that jam's swings between seeds. Distant projects of a ranking could share their loadings, which is untried.
