# How does a region iterate without laying out the whole network?

## The problem

On the main job's city a region's iteration cost 170 core-seconds where its traffic needed 11. Each of its three runs laid out two million intersections, and read the study's delays again.
One bridge took nearly 400 runs, and each had an allotment of ten machines that it could not keep busy.

## The options

| option | why, or why not |
|---|---|
| Cut out the region's surroundings, and number them afresh | Not built. Searches could no longer find a far way round, which seven bugs of regions were about. A cut that provably loses no route needs an ellipse round every trip, and a few long trips then take in much of the city |
| Keep the three runs, each on one worker, and rely on the agents' shelves | Not built. A night would have 90,000 runs, each of which saves its plans twice |
| One run whose ticks are iterations | Not built. The state between two ticks is all the plans, and every event would have to be short |
| **One run that carries out the same runs within itself** | Chosen. The rows are the same, so the old way is an exact oracle |

## The design

- A **stretch** is an ordinary run with one worker. It does its work while its tiles are built, and has no events. So it needs no second scheduler, and a failure costs the stretch.
- Its inner runs are the usual models on the sequential engine. Their tables stay in memory, and so do the arrays that are made of them. The graph and the replayed delays go on the machine's shelf.
- A loading builds a tile only if a trip starts there, it may have a fork, or a vehicle comes. With road rules all are built, since rules change by the clock.
- Its `plans` are an ordinary table, so maps and measures read them as before. A second, tiny run copies its account, which the command fetches without the plans.
- The queue starts one such run for each core. The largest are submitted first.
- A generated city's seeds all have the same plans, so they share one cordon.

`assign/tests/assign/stretches.rs` sets stretches against ordinary runs: every inner digest and total, the tipping, the strains and the last plans.

[Later changes](own-pace.md) put the loadings on the kernel, and did away with the run for the account.

## What was measured

Each figure is one run on a crowded machine, before searches had a hierarchy. The stretches are of a debug build, and the ordinary runs of a release build, so the gains are understated.

| 130,000 intersections and 2.6 million trips: a bridge in regions of 4 and 8 minutes, with 2 seeds and 2 iterations | ordinary runs | stretches |
|---|---|---|
| Hours saved | 17.4, from 13.1 to 37.4 | The same, as were the gap and the switches of each iteration |
| Core-seconds, without the first plans and the cordons | 774 | 534 |

The cordons took 213 core-seconds there for two seeds. Sharing one spares four fifths of that with the usual five. Reading the replayed delays once, and the longer stretches, were not measured by themselves.

The main job's own two million intersections, with only 100,000 trips, show what is left of the fixed cost. A region of 16 minutes then has 1,469 trips. A stretch of 2 iterations took 6.5 to 7.5 core-seconds, and one of 18 with its
examination 39 to 58. So an iteration costs about 2 core-seconds where it cost 170, though that figure had the delays of 40 million trips to read. What is left is the sequential engine's pass over every LP in each replanning and admission,
and the tiles that are laid out anew for each loading. The command's peak was 1.9 GB, with the graphs of both cases and its own 0.4 GB.

On three agents with a small city, `benchmarks/study/ranking.py` destroyed one every 20 s. After nine losses the ranking had the digest of the calm one, and had taken 192 s for 119.

## Memory and disk

The estimate of a stretch's memory had left out the network. On two million intersections with 2.05 million trips, a stretch of 24,150 trips was put at 150 MB. Its worker's peak was 1,290 MiB. Of that, 610 to 780 MiB were
the graph, the landmarks and the hierarchy on the machine's shelf, and up to 740 MiB its own. The estimate now has 600 bytes for each intersection, which gives that peak. It counts the shelf in full, since the next stretch on a machine is mostly of other roads.
The cause stays: to be rid of it, a stretch would have to cut the graph down, which the first option above rules out.

That ranking kept 63 bytes for each of a region's trips, in each case and seed: 17 for the routes that were driven, 26 for the next routes and the delays, and 18 for the volumes. For 75 projects of 500,000 trips that would be about 24 GB.
To keep the next routes only where they differ would spare under a third, and was not built.

On two agents of this machine its `cpu_s` was 314, and the system counted 348 for the agents, their workers and the command. The rest is probably the threads that help a worker to fill the shelf, and the starting of workers.
An agent's own time is shared among the runs that it has, so no time counts twice. Tiny runs had once seemed to take 55 core-seconds each, because each had the command's whole time added. That ended with `7dfdbfd5`.

## What is not known

- With the main job's 40 million trips, a region of 500,000 would need 2.8 GiB by the estimate, which is over the aim of 2.
- Searches were the largest part of a stretch, and the fans' sweeps alone took more than the sequential engine's own loop. A sweep serves 64 origins, and a region has few trips from most of them.
- One stretch has one core. So a single comparison leaves most of a cluster idle, and so do a ranking's last stretches before each step. Its larger regions are also drawn one after another.
