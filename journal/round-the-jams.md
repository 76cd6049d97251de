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

## Fewer levels

Each level costs a study of the main job's city about 1,300 core-seconds and 35 s. With choice at every intersection of the region, we tried 300, 150, 115, 103 and 100%, which spares two iterations.
It did not pay at full size, and **was not kept**. These are single studies of `jam.toml` on a crowded machine, and `3b9e0664` has the switches.

| city | levels below 300% | iterations | vehicle-hours | last gap | most forced releases | core-seconds |
|---|---|---|---|---|---|---|
| As it is | Six, on all trips | 15 | 202,966 | 0.49% | | |
| | **Four** | 10 | 203,052 | 0.56% | 76 | 347 |
| `seed=77`, `city.aspect=2.2`, `city.rivers=1` | Six, on all trips | | 195,874 | | | |
| | **Four** | 9 | 195,824 | 0.14% | 0 | 263 |
| `seed=5`, `city.aspect=1.6`, `city.rivers=3`, and 28% bound downtown | Six | 12 | 202,878 | 0.37% | 22 | 404 |
| | **Four** | 10 | 202,803 | 0.36% | 20 | 345 |
| | 140, 110, 102 and 100%, and that only once | 9 | 202,871 | 0.37% | 0 | 338 |
| | Four, and no search for the half of the trips that need the largest savings | 10 | 202,902 | 0.40% | 0 | 330 |

The main job's city is more jammed than any of these. With six levels its gaps round the jams were 1.39, 0.77, 0.52, 0.65, 0.72, 0.97, 0.94 and 0.80%, with at most 183 forced releases, and then 1.24 and 0.90% on all trips.

The first city had one digest on 2 workers and on 5. Its gap rose to 0.92% on coming to the true storage, and fell to 0.65% in the next iteration, so the second one there stays.
The cap on searches made 35% fewer proposals and 9% fewer switches, and took a replanning from 5.4 core-seconds to 4.2. It was not kept: at full size that would save about 3% of a study,
whose gap is so near its goal that a little more could cost a further iteration of all trips, which is 10%.

**At full size, at `43004d02`, it lost.** The step from 115 to 103% raised the hours by 1.3% and the gap to 1.68%, with no lock. That swing kept the margin of the hours near 3%, so the study never called them level.
We stopped it after 15 iterations, 782 s and 9.3 core-hours, at 6,919,317 hours and a gap of 0.69%. Six levels had converged that morning in 12 iterations and 590 s. None of the three stand-ins had shown such a swing.

## Fewer machines

On 100 machines a loading round the jams took as long as a whole one, and [its workers had a tenth of the cores](where-time-goes.md#after-the-changes).
So in `f141b651` a study says how many links each loading will drive, which it knows from the last one or from the run that found the jams. The loading gets a machine for each 12 million, and at least 32, if that leaves half of the hosts free.
Below 32 machines frames no longer wait for a batch, and the lead is shorter. The city's region has about 170 tiles, and its worst jam a few dozen. Cells of four tiles would give that to a few workers, so such a run has cells of one.
Replannings and admissions keep all the machines, since they send nearly nothing.

**It was taken out untested.** It counted the listed hosts, and our hundred machines were five hosts and 95 that had joined, so the one trial at full size used them all. The idea may still be good, and that commit has a script that repeats one loading at other sizes.

A longer step is no cure on one machine. With 12 workers a loading round the jams took 15 core-seconds as it was, 18 with a step of 16 s, and 29 with one of 48 s, which also took 2.5 times as long.

## Not built

| idea | why not |
|---|---|
| Begin at 800%, and guess from that loading whether the true storage would lock | It would spare the locked loading, which is 20 s and 890 core-seconds. A city with a first gap of 7.9% does not lock and one with 9.6% does, and a wrong guess would cost a whole ladder |
| Let the last loading serve as `final` | [As before](cheap-loadings.md#not-built): it has other bins, and must be verified without choice |
| Write `routes/` faster | It is written on all the client's cores already, and at full size is done 10 s before `final` is. With a thirteenth of the city the client took 11 core-seconds in all, of which following the routes was a sixth and nothing else over a twentieth |
| Let the study's report take the sums of `final`'s | It reads all rows a second time, which takes 8 s at full size. The chain writes `final`'s report, and knows no model to hand the sums to |
| Submit `final` before its folder has its inputs | At full size the machines wait 6 s while the client fetches those and writes them down. But a resumed study knows that run by its folder |
| Tune a loading round the jams, or a study of Chicago Sketch | Both profiles are flat. No function has over 7% of an iteration, and the clocks of forks have about a tenth together |
