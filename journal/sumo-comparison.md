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
