# Queues that a full link hides

## The problem

A study converged at 564 hours for 318 where a full link blocked a fork, and the way round crossed a junction and was 22 s faster. We took that for a corner of [choice at forks](choice-at-forks.md).
It was not. `benchmarks/verdicts/near_ties.py` draws forks whose full link is within 2 to 60 s of the way round, with roads that cross both. **Of 100, 49 converged and were over 2% off, by up to 450%.**

A full link takes the same time however many want it: the queue before the fork takes up the difference, and both routes wait in it. So three parts of the method failed at once.

- The forecast took five switches to use up a saving of 22 s, and refused the rest. Really the saving lasts until the whole queue is gone.
- A trip's chance to switch goes with its saving, which was 1% of its time.
- The gap saw that 1%, and the hours hardly moved, so the study stopped.

It works the other way too. When a project makes the way round slightly slower, everybody should come back to the queue, and only a few did in each iteration.

## What was tried

Each row adds to the one before, on cases 1 to 100. "Wrong" is over 2% off.

| | wrong | wrong and converged |
|---|---|---|
| Before | 52 | 49 |
| The loading names its full exits; the forecast keeps their times while the queue lasts, and the wait raises the chance | 46 | 45 |
| The wait at the head for a place counts against the full exit; and a test for queues that could be avoided | 42 | 15 |
| No doubt for a driver whose exit has no room | 28 | 10 |
| Such a driver chooses before a link of any length | 23 | 8 |
| Joining a full exit must pay against the longest wait for a place, and not the mean | 22 | 6 |
| Such a driver counts yesterday's delays on the own route; and the test allows for bunches of up to 150 s | 18 | 5 |

- **The first row was our main guess, and alone it did little.** Differences of a few seconds decide these cases, and the wait for a place is that large. Bins charge it to the approach, and so to both routes.
- Trusting yesterday's delays on other ways twice or once, and not four times, left 17 and 18 wrong. With twice, Chicago Sketch was at a gap of 1.4% after 30 iterations.
- One case converged 67% off, in the one loading of 17 that the test missed. So the loading before must pass too.
- Drivers came back to a long link only after 30 iterations. Now those on the other ways may turn onto it, and a switch onto a full exit is nearly certain.
- That made the first case worse (575 for 517), and showed an older fault. A link's clock left out slight hold-ups at its end, which add up while its queue stands. Old news now bounds it.
- We suspected the fork when 20 drivers went round a link that was 8 s faster. They were right: a batch of credits lets a long link take 40 s more as it first fills.

## What is left

On 100 fresh cases, 77 converged, and three of those were 2% to 3% off. 21 were wrong in all. On another 100, two converged 15% and 25% too low, within two seconds of a tie. In most of the rest the way round has a bottleneck beyond the crossing, and is
nearly full. Only drivers who saw that queue could come in an order that keeps both ways busy; by means over five minutes the equilibrium has up to 2.6 times the hours.
Sight through junctions would cure it, at the cost of news from every link near a blocked fork. Until then such a study says that it has not converged.

It has a price. Of 60 fresh tangles, 39 converge where 50 did, although 49 have a gap under 1%, and their hours are 1.6% lower. We did not measure their true gaps.
Eastern Massachusetts takes 7 iterations for 5. Chicago Sketch took from 19 to over 30 in the variants of the rule, against 20, and now takes 27.
Sioux Falls at half its demand converged at anything from 41,000 to 45,200 hours in those variants, so a gap of 1% does not pin its hours.

On real networks the avoidable queues end at under 0.1% of the hours, against the limit of 0.5%.

## Two cases looked at again

Near tie 7162 converges at 1,348 hours, where `near_ties.py` gives 1,392. It is no tie: the full link takes 246 s and the way round 271. All 18 who go round leave in the first five minutes,
while batched credits let the link fill beyond its steady state. With `queues.batch_credits=false` nobody does, and the study gives 1,392. So the fault is in the batches, and not in the choice of routes.

Sioux Falls at half its demand stops in iteration 9 with 41,114 hours. It has 42,918 in iteration 20 and 43,913 in iteration 40, and is still rising at a gap of 0.39%.
To demand steady hours over three iterations would stop that series at 42,323, in iteration 15. That costs two thirds more and pins nothing, so the rule stays.
