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

[The evidence](../docs/evidence/verdicts.md#regions) has the figures. On Chicago Sketch all three regions came out low, in eight pairs of seeds of nine, by 0.05%, 0.02% and 0.08% of their hours. The margin for the border was 1 to 4 hours,
for misses of 15 to 41. Only the margin for drift covered them, and that shrinks. So the border's now has 0.05% of the region's hours too. An untested guess at the cause is that trips from beyond never move into the room that a project makes.

On Chicago Regional the whole network's saving swung by 100 to 600 hours from one iteration to the next, where the region's settled within about 20 of its mean. The whole cannot judge one lane there at any bearable cost, so networks of that size have regions by default.

**Closures are dear.** Shutting a road of 2,767 vehicles cost 45,000 hours in the first loading, and about 100 by the tenth. Cutting a freeway's capacity by 30% cost 1.2 million, and then 350. The pilot sees that gridlock, so their regions had 424,382 and
689,105 trips. A ranking of those two and the lane, under three seeds, had not finished ten iterations in 342 s on 32 cores. A longer pilot, or a gentler first loading, has not been tried.
