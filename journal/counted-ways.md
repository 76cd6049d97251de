# A fork counts all who are ahead

Two plain ways that merge into a narrow link did not settle in 20 of 24 drawn cases, and had true gaps of up to 18%.
News from a later link of a way told only how many stood at its end. Those still driving towards it were in nobody's reckoning, so drivers went on choosing a way until its queue showed, minutes later.
**The vehicles ahead of a driver are those that were sent to a link, less those that have left it.** That held for first links, and now holds for all.

It needs a true count. So a fork on another's way tells that of each driver who turns off it or onto it, and a link on several forks' ways sends its news to all, where only the first had it.

| 24 merges | converged | mean true gap |
|---|---|---|
| As it was, in 60 iterations | 4 | 10.2% |
| Counted, in 8 | 17 | 1.03% |
| And hold-ups averaged over a quarter of the queue, and not all of it | 24 | 0.58% |
| **And over 12 vehicles at least, for 6** | 24 | 0.55% |

| tangles 1 to 40 | converged | mean true gap |
|---|---|---|
| As it was, in 20 iterations | 25 | 2.09% |
| Counted, in 12, but one who turns off stays in the clock | 24 | 1.32% |
| Taken out of the clock too, averaging over 6 at least | 26 | 1.02% |
| **The same over 12** | 26 | 0.92% |

The averaging was chosen on these cases. Ten other merges, in `drawn::true_gaps`, then had true gaps of 1.4% at most.
Counting only as far as the next fork was not enough: a study with side streets went from a gap of 0.07% to 17.6% when one of its junctions was given choice.
