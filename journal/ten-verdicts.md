# Are verdicts on the main job's city right, and what do they cost?

## The question for a hundred machines

The first ranking on that city had half the usual iterations, a guard for far queues that proved too lax, and nothing to hold its figures against.
The check is a comparison of the whole network with all ten projects built, which is about 80 core-hours, and the ranking may be as much again. One machine of 32 cores would need five hours, and cannot lose a machine.

So a hundred machines are to say whether the ten intervals hold the whole network's answer, what a verdict costs on the usual terms, and whether the mended guard raises false alarms.
The same machines then time the study with fewer machines for its loadings round the jams, and the night against the last release.

## What came of it

[The table](../docs/evidence/performance.md#a-ranking-on-that-city) has each figure. Five projects finished, for 2.2 to 3.1 core-hours each. By the rule that was set beforehand, one is right, one agrees but is 9% high, the placebo is too small to tell, and **two are missed**.
The five unfinished figures all overlap the whole city's. Downtown the check's own margin is 2,651 hours, so it tells nothing there.

An earlier ranking of the same projects, at `6ce938a0`, had ten iterations and no doubling. It gave the same four figures to within 0.4 hours, for 1.1 to 1.8 core-hours each. It went on through eight power losses with emptied disks, one of them the coordinator's.

### The two bridges

After seeing the misses, we summed the same runs over other areas. These are hours saved.

| | the verdict | within 8 km | 15 km | 25 km |
|---|---|---|---|---|
| The first bridge | 22.0 | 18.8 | 21.6 | 20.1 |
| The second | 8.0 | 8.8 | 7.1 | 1.9 |
| The third | 2.5 | 2.5 | 2.3 | 0.9 |
| The closure | -123.4 | 38.3 | -120.1 | -123.6 |
| The placebo | 0.0 | 0.6 | 1.1 | 1.5 |

So the disagreement lies wholly between 15 and 25 km from each bridge. A bridge that saves two hours is unlikely to cost one and a half that far away, and the placebo's area moves by as much.
Our guess is that the check is at fault. Its two cases differ everywhere, since a closure 62 km from the second bridge jammed a district, and both seeds share whatever that does to the steps of later iterations.
But it is the same sign for all three bridges, and we chose the other areas with the answer in sight. **So the misses stand.** A whole city with only the bridges built would settle it.

Later an independent routing of the city's trips on empty roads gave 23.2, 8.0 and 2.6 hours, which supports the verdicts. The check's margin was too narrow: it took the halves of one seed's iterations as independent, but an area's offset lasts through a seed.
`truth.py` now takes its margin from the seeds alone, and has three of them. It has not been run again.

### What else the machines showed

- **Workers had 46% of the cores,** against an aim of 85%. Ten projects are 100 lines of runs, each on one core, and there were 200 cores.
- **Large regions thrashed.** From about 700,000 trips a region went by ordinary runs, each on ten machines and on top of the others' stretches. On 40 machines that ended dozens of epochs, and a loading took over a minute. Such runs now begin only on idle cores, which has been tried on two agents and not at scale.
- **The guard for far queues** spoke for a speed limit and a closure in regions of 8 minutes. The whole city agrees that the closure costs more than that region had found. It was silent for the other eight.
- **A project with no effect** had its region doubled to 32 minutes, since a step is judged against the effect. That is open.
- **The check could not run beside the ranking.** Its runs got ten machines each, and one iteration took six minutes. With a higher priority it paused the stretches and was little faster. So sixty agents were sent SIGTERM within 30 s and made a second cluster. The ranking went on.
- **A large study cannot be sent to another cluster.** Its plans are a request of 737 MiB. Agents with more memory took it, and then lost their coordinator twice. We made the study again there, on 60 machines in 657 s, with the same digest.

The pace under losses was not set against a calm run.
