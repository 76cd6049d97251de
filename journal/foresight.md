# What a study's last loading foretells of the next

## The problem

On 100 machines a study's first loading of the main job's city took 21 s, and the later ones 39 to 58 s, with the machines mostly idle. [We had judged](busiest-machine.md#foretelling-a-loading-from-the-last) that foresight could gain at most 12%.
That was of the main job, whose events all cost about the same. So we recorded each tile's committed work in real studies, on cores that other work shared.

| | all tiles, core-s | the heaviest tile, s | ns for an event: that tile, and the median one |
|---|---|---|---|
| A sixteenth of the city around a downtown of full size: first loading | 56 | 0.7 | 256, 164 |
| Its second, in which drivers choose at forks | 288 | 7.3 | 2,443, 404 |
| The same routes with no choice | 44 | 0.5 | 184, 149 |
| Chicago Regional's first two hours | 3.5 | 0.08 | 249, 236 |
| Chicago Sketch's third loading | 6.3 | 0.11 | 540, 244 |

- **In the city, drivers search for ways round the jam in a few dozen tiles.** One of them costs more than a machine's whole share of the rest. No placement can divide it, but it can go to a fast machine.
- **The balancer took such a tile's machine for slow**, since it compared machines by the mean time of an event. Those speeds are remembered, and deal the next runs. It now leaves out tiles whose events take over twice as long as the machine's median tile's.
- **A real network is uneven in any case.** Dealt by LPs to 32 workers, Chicago Regional's busiest had 1.88 times the mean's events in each period, and with compact parts 2.23. A loading lasts a few seconds, so a balancer that must first measure comes late.
  In a replay, dealing once by each tile's total work gave 1.25 on 32 workers, 1.11 on 16 and 1.05 on 4.

## The design

| question | options | choice |
|---|---|---|
| What is kept? | Work by tile and by time, with moves ahead of the rush; **one total for each tile** | The total has 0.63 of the 0.88 in that replay, and needs no move. A move costs more in a study, since the plans must follow |
| Who keeps it? | The manifest; the study's folder; **the coordinator's memory** | It is only a hint, so no format changes. A new coordinator deals one iteration blind |
| Which runs are alike? | A setting that names the earlier run; **the same text, tables and tiles, and the fewest different overrides** | Seeds, projects and regions each find their own last run, or else the nearest. Replannings and admissions are served too |
| Which runs have it? | All; **those whose model names an earlier run** | A night's clock starts cold |

Only the choices were built.

## What it gains

Chicago Sketch on 32 cores is too small to gain much: a worker's share of a loading is 0.15 s, and the rest is the run's start, its end and its steps. These are loadings 2 to 4 of two studies each, with one digest.

| | seconds |
|---|---|
| No balancer | 1.26, 1.26, 1.24; 1.09, 1.19, 1.17 |
| The balancer, with no foresight | 1.01, 1.14, 1.16; 1.09, 1.89, 1.44 |
| **With foresight** | 1.39, 1.83, 2.00 while the host withheld time; 0.99, 1.13, 1.07 |

With 32 workers sharing four cores, the busiest worker's work in the whole of loadings 2 to 4 was 1.30, 1.23 and 1.10 times the mean, against 1.59, 1.55 and 1.46 with no balancer. Chicago Regional's study was not timed.

[The evidence](../docs/evidence/balancing.md) has the main job's city on 100 machines, where foresight was not timed apart from the rest of the balancer. From its first event to its last, the loading that moved 0.3M LPs took 24.7 s.
The two that moved 4.7M and 2.4M took 27.9 and 26.3 s, and those with no balancer 27.6, 34.7 and 31.8 s. In a real study without foresight, the second loading moved nearly nothing and took 17 s, while the next three moved every tile and took 25 to 28.
The planner used to learn that price only by paying it, anew in each run. A study's moves are now charged eight times the usual from the start, which has not been timed.
