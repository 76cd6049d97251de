# The busiest machine sets the pace

## The questions for a cluster

[Remembered speeds](remembered-speeds.md) had not been shown to pay. Do they, in a release build? Do coarse cells with moving walls beat the fine grid? What holds a dealt night back?
`2f5859bc` has the variants, and records every machine's reports. These took turns on 100 machines of busy hosts, from fresh agents, with the pinned digests.

| | night time, s | LPs moved |
|---|---|---|
| No balancer | 13.7, 14.0, 15.2, 14.7 | |
| **The fine grid** | 13.9, 11.3, 10.9, 13.1 | 2.0M, 1.8M, 0, 0.1M |
| The same, dealt and never moved | 11.5, 11.3, 14.8, 11.1 | |
| Cells 1.5 times as wide, with moving walls | 13.7, 13.4, 12.9, 11.5 | 2.4M, 0, 2.0M, 0.2M |
| Tiles on three of each machine's six workers | 12.2, 11.4, 12.7 | Under 0.2M |

## What the reports showed

- **A night is the sum of each period's busiest machine, plus 1.9 s.** Over ten nights that correlates at 0.99, and the mean machine's time at 0.14.
- **The mean machine's workers are busy for 45% of the time, while a few are for all of it.** The planner took that idleness for a wait for messages, and counted a gain at a third or so, by a factor that
  swung with each cut. It took 4 s to answer ten slowed machines. It now goes by the busiest machine, which is at 0.75 to 0.9 where work holds the run back, and at 0.5 where corrections do.
- **Freeways recur every four tiles, so five of a grid's ten columns had them all.** A machine's events for each tile differed by 10 to 12% through the night, against 1.4% on the torus. Nobody had looked, since the cost model has no roads.
- **A new grid costs 0.85 s**, and was charged 0.45. Moving walls past 7% of the tiles costs about 0.2 s.
- Half of what sets machines apart in a dealt night passes within seconds, and another machine heads the path each night.

## Options

A replay takes each machine's slowness in each period of three nights with no balancer, and adds up the busiest machine's time under another placement. Compare only within a row.

| option | replayed, s | verdict |
|---|---|---|
| The city says how busy each border is, and the largest places go to the fastest machines | 8.57, 9.57, 9.69 against 8.87, 9.95, 10.30 | **Kept** |
| Nineteen or twenty spares, and not ten | 7.86, 9.65, 10.11 against 8.57, 9.57, 9.69 | Level |
| A spare stands in for whichever machine has lately been slowest, at 0.35 s a time | A mean of 10.8 against 9.6 | It chases what passes. **Kept only for machines that are far from their usual speed** |

An idle agent now also watches for other programs. Before, the first run after they came or went was dealt wrongly.

## Coarse cells

These are the busiest owner's events over the mean's, through the main job's real night, on the best torus.

| side of a cell, in tiles | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| 32 owners | 1.04 | 1.11 | 1.26 | 1.38 | 2.07 |
| 100 owners | 1.13 | 1.42 | 1.86 | 2.46 | 4.97 |

Walls did not win that back on the cluster. On 32 cores, at `f6c85d1a`:

| | seconds | waiting for neighbours, s |
|---|---|---|
| Default: blocks of two by two, dealt along a curve | 29.6, 24.8, 24.5 | 6.5, 4.4, 4.6 |
| No balancer | 25.4, 23.7, 23.9 | 4.4, 4.4, 4.8 |
| `--cell 2`, where the workers form a torus and send a third of the frames | 24.6, 24.1, 23.5 | 3.9, 4.5, 4.4 |
| `--cell 3` | 24.3, 24.9, 24.2 | 4.5, 4.6, 4.8 |
| `--lead 4` | 25.5, 25.9, 25.8 | 3.0, 3.2, 3.7 |
| `--cell 2 --lead 4` | 25.2, 26.2, 24.7 | 2.8, 3.3, 3.1 |
| 64 workers | 27.6, 27.0, 27.3 | 4.8, 4.8, 5.0 |

We expected less waiting to be less time. But a longer lead turned a second of waiting into two of work, with hardly more undone. We think that is because the cores are hyperthreads, and more history passes through their caches.
Moving 1.5% of the tiles put 0.3 s on the path and took off no waiting, so a lattice's workers are now evened out only from 25% over.

## Foretelling a loading from the last

It was [built later](foresight.md), for another reason. With each machine's share of the whole night's events known exactly, the busiest still has 1.12 times its share at any time, and that is all that walls which move ahead of the rush could gain.
At 0.2 s a move, five moves would spend it.

## What it gained

At about `9c9c772c`, on 100 machines.

| case | balancer, s | none, s | gain by medians |
|---|---|---|---|
| The main job, calm, from fresh agents | 12.2, 15.6, 10.2, 14.4, 13.5, 11.3, 10.5, 11.9, 11.5, 10.5 | 13.3, 13.2, 13.7, 15.5, 13.8, 14.5, 15.5, 15.6, 14.6, 14.7 | **1.24x** |
| Four busy loops on each of ten machines | 11.1, 9.3, 13.1, 12.0, 12.7 | 15.0, 14.9, 14.6, 17.1, 14.9 | 1.25x; **misses** 1.4x |
| A narrow hot spot, `benchmarks/cluster/narrow.toml` | 6.6, 5.2, 5.2, 6.5 | 6.1, 6.0, 6.2, 6.3 | 1.05x; **misses** 1.2x |
| One that jumps, `benchmarks/balancing/jumping.toml` | 7.4, 5.7, 6.7 | 7.1, 6.6, 6.8 | 1.02x; **misses** 1.2x |

With a slow disk, a late link and a lossy one at once, nights took 19.4, 12.9, 11.0, 10.2, 12.2 and 11.5 s.

## What failed, and what is left

- In [the ten calm nights](#what-it-gained) that followed, GVT nearly stood still for 3 to 4 s in two that moved under 3% of the tiles. We think that stand-ins took tiles with all their history, over one link.
  Such a move now waits for GVT first. That has not been timed, and nor has the tolerance of 25%.
- A machine that was always crowded never saved what runs had found of it, since only its calm speed was written.
- A slow machine came back from being a spare, and held 5 s of one night.
- Loops from 4 s on, on another ten machines each night, gave 15.2 and 15.1 s against 16.9, before the planner went by the busiest machine.

## The critical paths at `e04890f9`

This is [the critical path](../docs/reference/critical-path.md) of [each row](../docs/evidence/balancing.md#on-a-cluster)'s median run with the balancer, or of the worse of two nights, in seconds.

| case | work | waiting for a core | network | GVT | what holds it back |
|---|---|---|---|---|---|
| Calm | 2.0 | 3.5 | 3.1 | 1.1 | No machine has over 1.2 s of the path |
| Ten slow machines | 1.5 | 5.0 | 3.1 | 0.8 | The first two nights each moved every tile. The third was dealt rightly, and gained 1.53x |
| The same from 3 s on | 1.2 | 4.8 | 3.8 | 0.8 | The slow machines set the pace until a new grid repays its cost, and then every tile moves |
| A narrow hot spot | 1.7 | 1.4 | 0.7 | 0.6 | The run uses a fifth of the cores' time, and no machine has over 0.9 s of the path |
| One that jumps | 1.9 | 1.1 | 2.3 | 0.3 | Likewise, with none over 0.6 s. The fixed scatter has already shared both spots out |
| The study's loading | 8.8 | 10.7 | 4.6 | 1.7 | Drivers' searches [gather in a few tiles](foresight.md), which cannot be divided. Moves took another 1.7 s |
| A slow disk | 1.7 | 2.9 | 2.4 | 2.0 | The last checkpoint took 2.4 s, and not 0.4. The machine sits out only after that run |
| A late machine | 1.0 | 1.7 | 7.2 | 0.6 | That machine has 6.1 s of the path, and likewise stays until the run ends |
| Distant zones | 2.3 | 3.1 | 4.1 | 1.0 | Some neighbours are in the other zone, and every step waits for them. The calm nights beside it had 2.1 to 3.1 s of network |

## The targets at `e04890f9`

[The evidence](../docs/evidence/balancing.md) has the runs.

| case | target | measured |
|---|---|---|
| The balancer's gain on a calm night | 1.1x | 1.13x |
| With ten slow machines | 1.4x | 1.25x, a miss |
| With those slow from 3 s on | 1.25x | 1.14x, a miss |
| With a narrow hot spot; one that jumps; a study's loading | 1.2x | 1.09x; 1.05x; 1.11x: all misses |
| The cost of a slow disk; a late machine; a lossy one; zones 10 ms apart | 1.1 times a calm night | 1.17; 1.22; 0.92; 1.25: three misses |
| The gain on one machine | 1.1x | None, a miss |
| The workers' busy share there | 90% | 83 to 84%, a miss. With no balancer the path had 12.8 s of work, 2.3 s of waiting for a core, and 0.7 s of cutting |
