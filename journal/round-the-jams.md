# Must a large study drive all its trips at every level of storage?

## The problem

A study of the main job's city took 27,400 core-seconds and 681 s on 100 machines, in eleven iterations. The ladder of storage set their number, and not the gap.
The first loading locked up, and its replanning searched in gridlock for 2,700 to 3,800 core-seconds, where a later one took 900. A shorter ladder [had failed](cheap-loadings.md).
But storage matters only where queues stand, and the trips that come near a delay of a minute drove 13 to 21% of all links.

## The choice

- **A loading that locks a district up is not replanned.** The same plans are driven again at once, with 800% of the storage.
- **From 300% down, only the trips near jams are driven and replanned.** One run takes them out, and another puts them back. The study can end only with an iteration of all trips at the true storage, so no estimate is ever its answer.

Their loadings are ordinary ones with fewer trips. A [project's region](regions.md) replays the delays beyond it in its loadings, and lets no link there fill. We kept neither.
Every long delay lies inside this region, so a replay would move an arrival by seconds, and would cost the loading its bare, faster form. And a queue that outgrows the region had better be seen than hidden.
Only the router adds the last whole loading's delays beyond the region, so that nobody is sent round a jam into a queue that is out of sight.

## What each change gains

These are single studies of `benchmarks/study/jam.toml` on a crowded machine. A fifth of its trips come near jams, and drive 24% of the links.

| | before | now |
|---|---|---|
| Iterations of all trips, and round the jams | 15 and 0 | 4 and 7 |
| Core-seconds, by `cpu_s` of `study.json` | 1,062 | 360 |
| Of those, from the locked loading to the first proposals | 315 | 37 |
| Vehicle-hours | 202,966 | 202,874 |
| Last gap | 0.49% | 0.51% |
| Forks with choice | 5,755 | 2,139 |

The forks are fewer because those that only the gridlock blocked no longer keep their choice.

## Choice for all near a jam

The first trial at full size was on five cores. Its region had 43,751 intersections, and 5.6 million trips that drove 18.5% of the links. A loading of those took 230 to 360 core-seconds, where one of all took 790.
But at 130% of the storage a block locked, with 3,142 forced releases. Only 9,086 of the region's intersections had choice, and only 38 of the 90 that had a delay of over a quarter of an hour.
Before, the locked first loading had given choice to the whole downtown as a side effect. So every intersection of the region now gets it. The figures above are from before that.

## At full size

The question for 100 machines was whether the city comes down the ladder so, and to the same hours. This is one study at `6ce938a0`, on hosts that were 20 to 30% slower than for the one before.

| | before | round the jams |
|---|---|---|
| Iterations of all trips, and round the jams | 11 and 0 | 4 and 8 |
| Vehicle-hours | 6,937,388 | 6,924,688 |
| Last gap | 0.92% | 0.90% |
| Seconds | 681 | 563 |

Of the 118 s, about 70 are owed to [the hierarchy's districts](district-hierarchy.md). It took about 26,000 core-seconds, where the earlier study would have taken about 33,000 on those hosts. So it **misses** the aim of 10,800 by far.

| a run, in seconds and core-seconds | of all trips | round the jams |
|---|---|---|
| Loading | 20 to 41; 860 to 1,650 | 17 to 30; 490 to 740 |
| Replanning | 11 to 15; 730 to 1,070 | 7 to 10; 480 to 725 |
| Admission | 6; 200 | 3.5; 120 |

We had expected an iteration round the jams to cost a third, and it costs over half. A cluster's loading is a chain of hops however few trips it has, and the searches in jams are the dear ones.

## Other checks

A smaller copy of the jammed city, with 30,000 intersections and trips of 12 links, ended at 105,373 hours. The same study on all trips, begun by the earlier build, ended at 105,313.
Three kills round the jams left its digest as it was. A city of another shape ended at 107,645 hours, and four more iterations of all trips stayed within 0.3% of that.
That city was not set against the whole ladder, but a third was: `jam.toml` with `seed=77`, `city.aspect=2.2` and `city.rivers=1`. It ended at 195,799 hours, against the whole ladder's 195,874,
and had one digest on 4 workers and on 7. `check-gap.py` agreed on the times of all 301 trips that it sampled.

## Cheaper searches in jams

We gave one fan in 122 the trips and the delays of the second loading at full size, with a step of 6. Of 328,876 trips 43,688 searched. The 6% of the searches that took over 1,024 labels took 68% of all labels, and found 38% of the saving.

| | labels in a search | saving found, % of all time |
|---|---|---|
| As it is | 259 | 2.66 |
| Also stop at the first route that is no slower than the trip's own | 244 | 2.65 |
| Drop a label that a quarter, or half, of the delay still ahead would put over the limit | 235, 208 | 2.64, 2.55 |
| Bounds inflated by the trip's whole share of delay, or twice that | 193, 181 | 2.44, 2.11 |
| Bounds inflated where the trip's own delays lie, by half of them or three quarters | 167, 145 | 2.35, 2.08 |
| No search for the half of the trips that need the largest savings | 146 | 1.37 |

Each buys its labels with savings, so none was kept. Asking early for a label's memory changes no route, and took 4.3 and 3.7 s to 3.5 and 3.3. That was kept.

## Not built

| idea | why not |
|---|---|
| Begin at 800%, and guess from that loading whether the true storage would lock | It would spare the locked loading, which is 20 s and 890 core-seconds. A city with a first gap of 7.9% does not lock and one with 9.6% does, and a wrong guess would cost a whole ladder |
| Let the last loading serve as `final` | [As before](cheap-loadings.md#not-built): it has other bins, and must be verified without choice |
| Fewer levels round the jams, such as 300, 150, 115, 103 and 100% | Each costs about 1,300 core-seconds and 35 s. With choice everywhere they may do, but no study has tried them |
| A cap on the chance to switch there | Desks refuse three proposals in four, so half the searches might do nearly as well. No study has tried it |
| Fewer machines for a loading round the jams | It should waste less, but only a cluster can tell |
