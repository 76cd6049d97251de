# Why the balancer lost on one machine

## The problem

With 28 workers on one machine, a city whose hot spots jump ran 0.87 times as fast with the balancer as with a fixed scatter.

## What we measured

This is `benchmarks/balancing/jumping.toml` with 28 workers on 32 idle virtual cores of an AMD EPYC. All rows took turns, and had the right digest. The first two are of `a486cc27`, and the rest of `fb262dee`.

| | seconds | tiles moved | frames, thousands | work on the critical path, s |
|---|---|---|---|---|
| No balancer | 5.70, 5.27, 5.34 | 0 | 195 | 3.83, 3.69, 3.75 |
| As it was: workers are evened out from 25% over | 6.12, 5.42, 5.70 | 141 to 209 | 256 to 284 | 4.05, 3.76, 3.89 |
| No balancer, in the new build | 6.03, 5.39, 5.56 | 0 | 195 | 4.13, 3.67, 3.71 |
| Cheap moves, and the two agents as one machine | 6.29, 5.50, 5.59 | 205 to 269 | 283 to 299 | 4.16, 3.74, 3.94 |
| And from 10% over | 6.14, 5.57, 5.81 | 250 to 320 | 311 to 354 | 4.06, 3.77, 4.02 |
| **And from 60% over** | 5.82, 5.40, 5.42 | 0 | 195 | 4.12, 3.67, 3.78 |
| And never | 5.60, 5.37, 5.14 | 0 | 195 | 3.75, 3.67, 3.68 |

**We guessed that the cost of moves was the cause, or the two agents being measured apart, and neither was.** No tolerance took any work off the path. The scatter has already shared the spot out, and what is
left is a few hot tiles and [cores whose speeds keep changing](trading-cores.md). Meanwhile every tile that leaves the torus gives its taker new neighbours, which made half as many frames again.

So a scattered lattice's workers are evened out only from 60% over. A worker that shares its core with another program is 100% over. Here the balancer then moves nothing, so it is no slower than none, and no faster.
The rows that move nothing differ by up to 8%, which is the noise. To charge a move for its new neighbours would be the better rule, and was not built.

## Agents that share cores

600 agents on 100 machines took about 1.5 times as long as 100 did, and moved each tile about once. On three cores of one machine, 18 agents of one worker took 17 to 19 s and moved each tile 1.5 to 2.9 times,
where three agents took 11.4 s and moved 2%. Capacity is the share of a core that a worker gets, so on shared cores whoever has the hot tiles looks slow.

Agents now report which cores they may use, and those with the same are one machine to the placement and the balancer. The boot's id alone would not do, since containers and pinned agents share that and not their capacity.
Their workers no longer spin or break into sweeps, and they divide the machine's memory for speculation.

Each of ten cores had one agent of six workers, or six agents of one, on a jammed city of 65,536 intersections. The old build was `a486cc27` and the new one `10cb23d6`, in turn, on the same EPYC.

| | seconds | LPs moved | frames, thousands | agents' core-seconds |
|---|---|---|---|---|
| 10 agents, old | 4.5, 4.1, 4.3 | 0 | 334 to 344 | 8.5, 7.0, 7.8 |
| 10 agents, new | 4.3, 4.1, 3.9 | 0 | 253 to 265 | 8.0, 7.3, 6.6 |
| 60 agents, old | 8.3, 7.1, 7.5 | 129,000 | 327 to 358 | 30.5, 25.3, 26.0 |
| 60 agents, new | 7.0, 6.3, 6.1 | 0 | 197 to 243 | 24.8, 22.8, 20.8 |

So 60 agents take 1.54 times as long as ten, where they took 1.74, which **misses** 1.25. We do not know why ten agents now send fewer frames.
In the same series the jumping city took 4.78, 5.12 and 5.00 s with the balancer, and 4.80, 5.05 and 5.09 s without. The main job took 21.7, 23.1 and 24.9 s against 21.8, 21.8 and 20.8 s before,
and 583 to 597 core-seconds against 559 to 590. The host withheld several times as much during the new build's runs, so that may be noise, but we have not shown it.

What is left is the agents' own work. They still cannot batch or give way together. That needs one segment of shared memory and one relay for all of them, which would then fail together, and it was not built.
