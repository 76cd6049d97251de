# Judging a project in a region

## The problem

A comparison is a hundred iterations or more, and one of the main job's city takes over a core-hour. Nor would they give a verdict: one changed route reshuffles queues everywhere, so the noise is the whole
network's while the effect is local.

## The options

| option | why, or why not |
|---|---|
| Drive all trips, and replan only those nearby | Not built. It halves the cost at best, and keeps the loading's noise |
| Cut the network at a border, and replay the crossings | Not built. Nobody could go round the region, or enter it elsewhere |
| **Drive only the trips that the project can reach, over their whole routes** | Routes stay free. Other links replay the study's delays, and keep their capacity |

Distance alone draws the wrong region in three ways. Each has a test with a closed form in `regions.rs`.

- A new bridge attracts trips that never came near it. So a trip is taken too if the way by the project could be shorter than its own.
- A bottleneck far downstream takes back what a wider link saves. So links beyond the region keep their capacity.
- Diverted trips overload a distant link that others have nearly filled, and that has no delay to replay. No margin could cover that, so a pilot finds such links and the region is drawn again.

Giving far links only the capacity that the others leave was considered. It counts the whole cost of a queue, but makes a few vehicles' chance meetings into long waits, which would then steer routes.

**A mistake** was to give choice only at forks inside the region. A full link that enters it blocks the fork outside, so every loading found newly blocked forks, and no case settled.
Another was to ignore changes of under 3% of a link's traffic. Twenty trips that joined a queue of 2,400 then cost 3.9 ± 2.6 hours, where the figure on paper is 19.

The pilot, and the margin for the border that is described next, were last in `211d5a8e`. [Two regions](#two-regions) replaced them.

## What was measured

Five random projects in Winnipeg, with 3 seeds and 10 iterations. These are the hours saved, and the seeds' margin. The whole network still had a study's steps.

| project | whole network | within 2 minutes | trips, of 65,000 |
|---|---|---|---|
| Widen | 1.0 ± 21.7 | −0.9 ± 3.2 | 8,556 |
| Close | −3.0 ± 32.6 | −2.3 ± 0.9 | 5,468 |
| Narrow | 0 | 0 | 25,671 |
| Slow | −7.4 ± 39.1 | −5.5 ± 6.2 | 15,942 |
| Bypass | −1.2 ± 25.2 | 3.5 ± 2.8 | 9,894 |

So the noise is far less, but the whole is too noisy to show whether a region has a bias. So regions were off by default. For half an hour, studies of over 500,000 trips had regions of four minutes, which was a guess.

In a city of a tenth the size, closing a busy link reached 108,281 of 4 million trips, before there was a pilot. Three quarters of the time went in searches, so a region of a large study now searches as sparingly as the study.
Chicago Regional's regions ran one after another on workers, and kept 7 of 32 cores busy. They now go [side by side](spare-cores.md).

## Against the whole

On Chicago Sketch all three regions came out low, in eight pairs of seeds of nine, by 0.05%, 0.02% and 0.08% of their hours. The margin for the border was 1 to 4 hours,
for misses of 15 to 41. Only the margin for drift covered them, and that shrinks. So the border's now has 0.05% of the region's hours too. An untested guess at the cause is that trips from beyond never move into the room that a project makes.

On Chicago Regional the whole network's saving swung by 100 to 600 hours from one iteration to the next, where the region's settled within about 20 of its mean. The whole cannot judge one lane there at any bearable cost, so networks of that size have regions by default.

**Closures are dear.** Shutting a road of 2,767 vehicles cost 45,000 hours in the first loading, and about 100 by the tenth. Cutting a freeway's capacity by 30% cost 1.2 million, and then 350. The pilot sees that gridlock, so their regions had 424,382 and
689,105 trips. A ranking of those two and the lane, under three seeds, had not finished ten iterations in 342 s on 32 cores. A longer pilot, or a gentler first loading, has not been tried.

## Two regions

A region was then [tested among all trips](tested-regions.md). On the main job's city a bridge's region saved 32.5 hours, for 8.4 core-hours. Its test took 20 more, gave savings of 54, 2,150, 855, 24 and −2,815, and failed.
The whole network, which came next, would have taken 190 or more, and its noise would have hidden the effect too. So a region is now checked against one of half the reach, and the whole network is never driven for a verdict.

The trial was on a coarse twin of a city of 130,000 intersections, whose links never fill, with 11 projects, 4 seeds and 24 iterations.

| reach, minutes | 4 | 8 | 16 |
|---|---|---|---|
| Share of the trips | 6% | 13% | 32% |
| Median error against the whole | 14% | 6% | 2% |
| Largest error | 105% | 31% | 11% |

Each doubling cut the error to less than half, which is the interval's one assumption. Regions of 8 and 16 minutes held the whole's answer 11 times, and those of 4 and 8 only 9 times. So the default is 16.

| other ideas in that trial | finding |
|---|---|
| Drive again only what a change disturbs, perhaps within a tolerance | Among queues 32% of all link entries differ. The answer follows the tolerance: −282 hours exactly, −149 with 1 s, and +34 with 5 s |
| One base for many projects' regions | A region's base falls by 250 to 390 hours as it is iterated, so it must be the same region's |
| Add a price for the flows beyond the border | The median error rose, since prices ignore that others move. On Chicago Sketch they sum to 35 times the delay |
| Other borders: delays alone, or delays that follow the flow | Neither was clearly better |
| A fitted margin of twice the replayed delay | It was 120 hours for a miss of 410 |

The budget is counted in links driven, since a limit on time would give another digest on other machines. A small network would never reach a budget that suits a city, so by default seeds and iterations also stop at four times their first product.

## Why regions seemed to miss on Chicago Sketch

In that trial, after 14 iterations, two lanes saved 128 hours on the whole network and 79 in a region of 16 minutes, and a speed limit cost 222 and 250. A larger region had not helped, so no step would have warned.
**It was the whole network that was wrong.** We ran both for longer, from a study of 07:00 to 09:00 with the default goal. These are the hours saved under two seeds.

| after so many iterations | 7 | 14 | 24 | 48 |
|---|---|---|---|---|
| The lanes, on the whole network | 169, 243 | 153, 140 | 82, 135 | 61, 97 |
| The lanes, in a region of 4 minutes | 88, 80 | 86, 83 | 94, 92 | 85, 92 |
| The limit, on the whole network | −177, −141 | −266, −246 | −274, −247 | −306, −233 |

The miss at 14 came back, and was gone by 48. The first, very large steps stir up the whole network: the lanes seem to save 340 to 465 hours in its second and third iterations, and that takes tens of iterations to die down.
The region is over it by the fifth. The likely cause is that the whole has eight desks, which overshoot together, where the region has one. That was not tested.
The limit's miss of 28 hours is well inside the whole network's own spread between two seeds.

The wrong guess was to take 14 iterations of the whole network for the truth. The last step in iterations would have warned of that figure.

## Which trips

Trips were taken if the way by the project could be shorter on empty roads. That missed those whom a longer bypass spares a queue, and those who move into room that the project makes somewhere else in the region.
Now one rule covers all: **a trip is left out only if it would stay out were the region's roads empty,** and all others as in the study. It takes a search for each trip that a lower bound does not rule out.

Waits at origins beyond the region are now replayed too. Without them a region's trips reached a bottleneck faster than their first link had let them out, and made a queue that the study did not have. No guard could see that, since both cases had it.

## The guard

This formula was last in `5bfc0b4b`. [An audit by the simulator](region-audit.md) has replaced it, and keeps its tests of chance.

Two regions agree, and are both wrong, if what matters lies beyond both. Seven bugs were of that kind. A rule for which links are strained had missed each of them in another way, so the guard instead reckons hours: for each queue beyond the
region, what the region's last routes would do to everyone in it. That is the price which failed above as a correction. As a guard it may be far too large, since all that follows is a larger region, in which others do move.

- Each case is reckoned against the study, and the two are then subtracted. Reckoning the project against the base would turn noise into queues at every link that is nearly full.
- A link counts only if the seeds agree on it. A test of the sum would lose one far bridge in the noise of a thousand other links.
- Time that the region's own trips newly queue out there counts in full, since a link that never fills does not show whom its queue blocks. That makes the region grow until it has the queue's tail.
- A queue that backed out of the region in the study is replayed even if the project ends it. So the share by which a link inside is relieved is carried back along each route.

**A mistake** was to time the study's own routes on the project's roads. Sixty trips that a lower speed limit brought a minute later to a standing queue then seemed to come as before, and a region gave a cost of 1.3 hours for none.
We first blamed the bins, in which so small a shift shows only by luck. That was a wrong guess, though an arrival is still shared between the two nearest bins.

Another was to count only those who still use a far link. A bypass emptied a distant merge of all its trips, so nothing seemed at stake, and the trips that would have moved in were left out: 215 hours for 253. Those who leave a queue now count too.

**A third** was to test each link by itself. In a city of 130,000 intersections, a downtown widening that saves nothing changed 1,727 queues beyond its first region, and five seeds agreed on 31 of them by chance. Those came to 4.1 hours, against a margin
of 1.3, so there would have been no verdict, and the next region had 269,000 trips for 121,000. A limit on the share of false findings (Benjamini and Hochberg) leaves none of them. But with two or three seeds it would leave hardly any true one either, so a link also
counts if it is larger than all those on which the seeds disagree.

**That alone was a worse mistake.** A widened neck fed thirty far bottlenecks, each with two routes between which drivers swung. No link was sure by itself, and a project that saves 0.3 hours was said to save 29. With two seeds the first test had the same hole.
So the links that do not count by themselves are tested by their sum, both of all and of those that the seeds agree on. If that counts, the surest of them stand for it in the next region.

## What is not known

[The evidence](earlier-verdicts.md#regions-with-a-formula-for-their-guard) is of small cities and of a small budget. There the guard withheld eight verdicts of thirty whose intervals held all the same, so it errs on the side of larger regions.
The intervals held 27 long answers, where 28 were asked for. The long answers' own margins were 1 to 6 hours and most effects under 10, so that count says as much of them as of the regions. We did not draw again.
In a network of millions of trips it may take the reach to the budget. Every region's trips are chosen under its own seed, so the totals of `measure` can differ a little between seeds; the changes do not.
A difference in what drivers could still gain that never shrinks has the iterations doubled to no purpose, as it had before.
A step in reach is judged against the effect itself, so a project that does nothing has its reach doubled up to the budget. On the main job's city two lanes that saved 0.0 hours went on to 32 minutes and 1.2 million trips, which is about 8 core-hours more.
A ranking could stop that as it stops seeds, once the margin is under 1% of the best saving. That is untried, and would have to be tested against far bottlenecks first.
