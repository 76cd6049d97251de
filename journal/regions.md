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
