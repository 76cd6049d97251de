# Remembered speeds

## The problem

On 100 calm machines the default took 16.5, 14.4, 12.7 and 12.7 s, and no balancer 12.1, 13.1, 12.7 and 13.6. Each night it learnt the speeds anew, and moved every LP once or twice.
A trial that was told the speeds beforehand had taken 8.0 s against 9.3. One slow disk made a night 19.3 s. A study's loading moved 43M LPs, and took 91 s against 38.

## The design

| question | options | choice |
|---|---|---|
| Who remembers? | The record; the coordinator; **each agent** | A heartbeat already reaches whoever coordinates, and a file beside the disk outlasts etcd |
| In what unit? | Events a second; **relative to the others** | Events differ between models. Each run's figures are shifted so that their median keeps its value |
| What does a plan go by? | The last second, as before; **the long mean, unless a machine is far from it** | Within a night a machine's capacity has a spread of 0.10 to 0.13, in logarithms, about its own mean. The means have one of 0.21 to 0.29 |
| When is a move made? | Once its forecast repays it, as before; **once the want of it has nearly repaid it** | A forecast cannot tell a slowdown that will pass |
| A slow disk or link | Fewer tiles; no copies; **no part in runs** | Every member syncs each manifest, which took the slow disk 0.5 to 0.6 s, and a late machine delays every round |
| After a loss | Its four neighbours; one tile to each machine; **a spare, or else a new deal if 0.4 s are saved** | A tile for each machine would give the neighbours 80 links each. The 0.4 s is a guess, from the cost of a new grid |

Only the choices were built. With tiles of 16 by 16 a cell is one tile, so a row can be lower than the rest only if the grid repeats less often. The lines' tiles are therefore
apportioned in whole numbers, and each number of laps is charged for sharing hot spots less well.

## The questions for a cluster

One machine cannot show how unequal a hundred are, nor for how long. Does a grid that is dealt by the last nights' speeds beat the torus? Does a machine's timing of itself foretell its speed?
Is a slow disk or link found? The builds were of the dev profile, and every night had the pinned digests. The three ways took turns, from fresh agents.

| night time, s | default | dealt, and nothing moved | none |
|---|---|---|---|
| Tiles of 8 by 8 | 12.1, 13.9, 12.3, 9.9 | 13.7, 12.2, 9.9, 9.4 | 11.9, 11.4, 12.3, 13.5 |
| LPs that the default moved | 2.0M, 0.6M, 0.3M, 0 | | |
| Tiles of 16 by 16 and the batched kernel, in two zones of very busy hosts | 22.5, 22.8, 16.7 | 20.4, 17.0 | 23.5, 21.1 |
| LPs that the default moved | 2.0M, 2.0M, 0 | | |

The last nights of each series were 1.2 to 1.4 times as fast as the torus beside them, and the first were not. That is what learning would give, but so would hosts that grew quieter, and there are too few to tell.
No night in which tiles moved gained more than 4%. After the first series, moving walls was made to wait as a new grid does.

**A machine's timing of itself** correlated at 0.42 with its first night, with 1.4 times the spread. So about 0.3 of it should be believed, which is what 0.2 s of weight gives.

**Replaying** the second cluster's capacities, each night dealt by the one before, gave 0.92, 1.07, 1.25, 1.08 and 0.90 on paper. A mean that weighs a machine's slow spells more, with powers of 2 to 10, gained nothing.
Nor did leaving out five or ten more. Believing 0.7 of each difference gained 0.02. The spares' readings, which are guesses, are in these figures.

## Spares came back

A spare does no work, so its capacity was read from its idle time, and a slow one looked usual. On the second cluster, a night's speeds correlated with those remembered at 0.68 and 0.72 if it began with four spares,
and at 0.39 and 0.46 with ten or twelve. With ten slowed machines, the nights swung between 11 spares and 19, each time by a new grid, and one machine that had been taken back held 8.9 s of 20.

Now a spare's reading is believed only if it is worse, or if other programs had crowded the spare out. Otherwise it is thought 4% faster for each 12 s. With 15%, the cost model still sorted again in two runs of three.
This has not been on a cluster.

## A slow disk

The first measure was the time from one write's end to the next. The slow disk sat out only after its third night, of 21.0, 17.6 and 18.8 s. Its first verdict was dropped, since the machine was then sick with a hung disk.
We think that the second was missed because queued writes end close together. Now a write's wait counts, and a verdict waits for the cure. On the second cluster it sat out during its first night.

Its first night still took 19 s, since it went on being given parts of the output. A disk that is five times as slow as the median, and its partners, are now the last to make any, and one such first night took 11.1 s.
Leaving in mid-run was not built: by our reckoning the verdict would come after 3.5 s, with perhaps nothing saved.

A link is judged by waits of over 10 ms alone, since a chain of corrections also runs through a few healthy machines. The machine that sent 20 ms late was found in its first night. No healthy machine sat out in 31 nights.

## What failed, and what is left

- Cutting a step of the walls to what is left of the 6% lost the cost model's narrow spot: 8.35 s against 7.74. So the last step may overshoot.
- The first cluster's capacities were lost, since the coordinator's log was too large to fetch with the rest.
- With loops from 3 s on, the first night took 14.7 s against 14.5. The new grid cost all that it gained.
- Not tried: foretelling a study's loading from the last, coarse cells with moving walls, and timing an idle machine again when other programs come or go.
