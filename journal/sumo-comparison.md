# Checking the traffic model against SUMO

**Problem.** Hand calculations check one queue at a time. An independent simulator checks a network of them.
The aims were a mean trip within 5% in free flow and 15% when congested. The figures are in `docs/evidence/sumo.md`.

**What counts as the same input.** SUMO has no capacities. With its default gaps a lane passes far more than these
networks allow: a bottleneck that takes Tidewarp 1080 s a trip takes it 384 s. With a gap worked out from each
link's capacity it takes 1079 s, and a merge takes 1053 s in both. That translation was written down before
any network was run, and stayed the one to be judged by.

**Result.** Free flow and moderate congestion agree (0.3% and 7.7% at worst). The two heaviest cases miss, at 24%
and 25%. To find out why, SUMO's settings were changed one at a time on Lima at three times its demand, where
Tidewarp gave 872 s:

| SUMO | Mean trip |
|---|---|
| As judged | 1145 s |
| One queue for all lanes | 1162 s |
| Gaps of 1.0 s inside jams, not 1.5 s | 1163 s |
| Its link transmission model (`--meso-ltm`) | 1057 s |
| No jam regime until a segment is full | 725 s |
| One segment a link | 1462 s |

The first guesses, lanes and the speed of the backward wave, hardly matter. The jam threshold and the segment
length do, and both decide how much road a queue takes.

**Two ways to claim the aim, both refused.**
- SUMO with its default gaps is within 10% in all six cases. That is two errors cancelling, higher capacities
  against longer queues: it is off by a factor of 2.8 on the lone bottleneck.
- The first run of Anaheim at full demand gave -14.9%. A change to the router that only broke ties differently
  left Tidewarp at 1331.1 s and moved SUMO from 1565 s to 1768 s. Four more runs within 1% of that demand gave
  -16% to -26%, so the first was luck, and the docs report the miss.

**Choice.** The model stays as it is. `network.storage_factor` below 1 lengthens its queues, but tuning a default
until it matches another simulator's gridlock would be no evidence about roads.

## The aims

| aim | result |
|---|---|
| The mean trip within 5% in free flow | Met: 0.1% and 0.3% |
| Within 15% when congested | Met with queues and spillback: 7.6% and 8.0%. Near gridlock it is 13% and 17%, a miss. So is Lima at twice its demand with no centroids and no bans, at 16% |
| 5 times as fast on one core | Met, as below |

At `a41862c`, with Anaheim's demand at 0.99, 0.995, 1, 1.005 and 1.01, SUMO gave 1756, 1711, 1768, 1590 and 1810 s, while Tidewarp rose evenly from 1316 to 1348 s. All five miss the 15%.

These are the wall seconds at that commit, on a busy machine: the median of three runs taken in turn, and their range.

| Network and demand | Tidewarp | SUMO | SUMO, one segment a link |
|---|---|---|---|
| Anaheim x0.25 | 0.15 (0.15 to 0.16) | 4.8 (3.3 to 5.1), 32x | 1.5 (1.2 to 2.0), 9.5x |
| Anaheim x0.75 | 0.48 (0.30 to 0.53) | 25.7 (18.9 to 35.5), 53x | 5.3 (5.0 to 6.8), 11x |
| Anaheim x1 | 0.71 (0.58 to 0.91) | 45.3 (43.7 to 71.0), 64x | 30.7 (10.2 to 31.0), 43x |
| Lima x1 | 0.20 (0.11 to 0.22) | 6.1 (6.1 to 7.8), 30x | 2.6 (2.2 to 3.3), 13x |
| Lima x2 | 0.35 (0.35 to 0.43) | 14.6 (13.3 to 16.5), 41x | 5.5 (5.2 to 5.8), 16x |
| Lima x3 | 0.64 (0.47 to 0.64) | 25.5 (19.6 to 29.1), 40x | 13.1 (13.0 to 15.2), 21x |

The distributed engine on that one core (`--workers 1`, with two agents, checkpoints and the report) takes 1.1 s
for Anaheim x1 and 0.54 s for Lima x1. On so short a run as Lima's, that is 11 times as fast as SUMO, and just
under 5 times as fast as its fastest setting.
