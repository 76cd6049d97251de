# How do projects go on without waiting for each other?

## The problem

Ten projects on the main job's city kept 100 machines 7% busy. All cases went a few iterations at a time, so all waited for the stretches of one downtown region, which had a core each.
Larger regions were drawn one after another. Each case also had a run for its diversions, and each stretch a run that copied its account: 200 runs before the first iteration.

## When a project goes on

Whether a project needs more work depends on the others' intervals. The answer must not depend on which of those are ready.

| option | why, or why not |
|---|---|
| Use whatever figures there are | The digest would follow the machines. Not built |
| Keep a barrier, but only for that decision | Every project's doubling would wait for the largest region. Not built |
| Go on regardless, and drop what proves needless | It spends up to three times the first round on nothing. Not built |
| **A clock for each project, which counts links driven** | Chosen. A project sees the figures that others had by its own time, as in a conservative simulation. It waits only for those that had less to do, and wakes if a later figure meets its own |

A larger reach, and more iterations for a case that has not settled, depend on no other project, so they wait for nothing.

## The runs

- The chain has one way to go side by side, `as_they_come`. Its caller starts tasks as others end, and gives each a place. The record and the digest take the runs by those places.
- The queue gives an ordinary run an allotment of free machines, and a run of one core counts as having them all. So a cordon would have waited for every stretch, and held up all behind it. Such runs now ask for a number of workers, and are counted as stretches are.
- The first stretch makes its own diversions. The command reads a stretch's account as an *excerpt*, which is one table, fetched while the chain is free for others.
- Before each run the command read and hashed the study's delays twice, with the chain locked, to learn that the cluster had them. It now remembers that.

## Large regions

An iteration by ordinary runs took 170 core-seconds more than its traffic needed, on ten machines. That is waste on a full cluster, and worth it on an idle one. So a region goes by ordinary runs if one of its lines would take longer than all the work left, shared among all cores.
The choice depends on the cluster, so the digest is taken from the iterations' own runs, which are the same. `resume` and `verify` follow what the record shows.

That rule alone was a mistake. With ten projects on 40 machines, a region of 738,507 trips went by ten lines of 20 workers each, on top of the stretches, since the queue counts a run as one however many workers it has.
Machines were left out for want of a core 80 times in two minutes, and a loading took 60 to 90 s. So a region now goes by ordinary runs only if the cores that the other projects' lines leave idle can hold all its lines, at three cores for four workers.
Cordons and hierarchies had overrun the machines in the same way, 32 at a time. Any task of many workers now waits for idle cores, unless it would be the only one.

To fill the cores by iterating a project's first two regions at once was not built. The second takes in the links that the first has strained, so it would be another method.

Threads within a stretch were not built. Two cores would gain at most twofold, and on a full cluster they would wait for each other.

## What an iteration costs

On the city of 130,000 intersections, a downtown region of 418,000 trips cost about 3 µs for each link driven, where the whole network's ordinary runs cost 0.8. These are single runs on a crowded machine.

| part | before | change | after |
|---|---|---|---|
| A loading | About 1.6 µs a link, by the sequential engine, which takes events in order of time all over the city | One Time Warp kernel, with a step of 15 s. A tile is built when its first event comes | 0.4 µs an event. |
| The first replanning of 127,000 trips | 52 core-seconds, since every trip searches by landmarks | A hierarchy for the base and for each project, as a study has | With the kernel, two iterations and their examination took 29 core-seconds for 50,000 trips, where landmarks had taken 51. The hierarchy took 2 |

Steps of 7.5, 15, 30 and 60 s undid from 0.01% to 5% of the events.

On the main job's two million intersections with only 2.1 million trips, a region of 98,000 took 39 core-seconds for its first two iterations and all its set-up, and each hierarchy about 30. In later iterations, by `perf`, the exact searches of the gap's sample were about two fifths,
the loading a third, and the passes over all intersections 2%. That sample has 20,000 trips or more however small the region. It was left so, since the difference in what drivers could still gain is part of the interval, and a smaller sample would widen that.

## Going on from a ranking

| option | why, or why not |
|---|---|
| Extend the ranking in its own folder | Its outputs would have to be set aside, and a comparison's folder has another layout. Not built |
| Copy the ranking's record into the new folder | A larger ranking may not ask for all the old runs, and `verify` would find those left over. Not built |
| **Borrow a run when it is asked for, if its name and its scenario are the same** | Chosen. A scenario names its inputs by their ids, so nothing else can be taken for it. The new work goes through the old runs as `resume` does, and what was not kept is [made again](lost-inputs.md) |

## The truth

A project's share of a whole-network comparison is summed over the links near it, and not over the trips that come near. That needs one row for a link in place of one for a trip, and the same links count in both cases. One loading's noise would hide any effect, so every averaged iteration is counted.

`benchmarks/study/truth.py` was first tried on a city of 4,096 intersections. Its areas added up to the 1.6 hours of the trips' own times, and so did the five verdicts. But the projects were 3 km apart, so half an hour of a bridge's 1.9 was counted for its neighbours.
On 16,384 intersections, four projects 11 km apart came to −10.2 hours both ways, and their verdicts to −9.9. Areas of 5.5 km left −2.7 to nobody, and gave a placebo 0.3 of its neighbours'. So the areas must be wide beside the length of a trip.
