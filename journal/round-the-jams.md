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
