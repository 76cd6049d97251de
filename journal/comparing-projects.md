# Telling a project's effect from the noise

**Problem.** A project changes a network's vehicle-hours by a fraction of a percent, and the simulation is chaotic. With fixed routes,
removing an unused link raised delay by 2.4%. And a study that has met its goal has not stopped moving: Anaheim at a gap of 0.95% loses
another 250 vehicle-hours in the next 20 iterations.

The test case gives half as much capacity again to Anaheim's three links with most delay. Vehicle-hours saved, of 32,200:

| method | saved |
|---|---|
| Nearly fixed routes (an earlier trial, on three such links) | 7 to 8 |
| Only the project is iterated further (the same trial) | 163 to 214, mostly the base's drift |
| Both are iterated 20 times on the same draws, each by its own steps (`bf295cb`) | 68.5, 57.9, 53.5, 69.2, 83.6: from 52 to 81 |
| **The same, side by side and by the same steps** | 49.0, 51.1, 52.2, 59.1, 58.0: from 48 to 59 |

Equal draws were not enough. The step reacts to noise in the gap, the drift goes with the step, and so the case that happened to keep a
larger step got further. Both cases now take the smaller of the steps that they would have chosen. That makes the interval 2.6 times
narrower, which would otherwise take several times the seeds. Closing an unused link saves exactly 0.0 under every seed.

**Seeds** change the rolls for switching, and the departure times of a table's trips. With the rolls alone, all seeds would start from the same
loading, and its accidents would pass for an effect. In the synthetic city the seed also draws the streets, so there only the rolls change.

**The map** uses 99% intervals and the total 95%, since among a thousand links fifty would pass the lower bar by chance.

**Projects are laid over the network** as it is read, and not compiled into it. Link numbers, exits and route codes all stay as they
were, so nothing is imported again and the base's plans can be driven at once. Only the trips on a closed link are moved beforehand.
