# Obeying OpenStreetMap, MATSim and OMX

**The problem.** Other tools' files were tried on these readers, and twelve were misread. In nearly all, the file said something and a
default won. The maps' and networks' rules of the road were listed as not used.

**Rules for certain hours.** OpenStreetMap lets any key have a `:conditional` twin. We considered teaching each reader of a key about
hours. Instead the tags are worked out for each period of the day, the plain reader runs on each, and the differences become bans and
variations. So one-way streets, speeds, lanes, barriers, tolls and turns all got hours at once. The `opening-hours` crate would evaluate the
conditions too, but it needs a date, and switches on features of `chrono` for the whole build. We take only its parser.

**A wrong guess.** We expected the largest strongly connected part of a map to stay so under turn bans. In Helsinki 11 of 2,000
made-up trips then had no route, for they had been put on nodes that the bans cut off. Where the import chooses the nodes, it now takes those of the
largest part of the graph of turns, and all 2,000 are driven.

**When an activity ends.** MATSim's default puts `end_time` before the duration. The old Berlin example has no configuration, and ends work at
24:00 with a duration of eight hours, so that default would send 15,931 people home at midnight. A stated rule is obeyed. Without one, `plans_v4` keeps
the earlier of the two, as a listed guess. Berlin's and Equil's digests are as they were.

**A mode that no link lists.** Kelheim drives `freight`, and none of its links names that mode. Taken at its word, it would lose its 77 trucks' trips. They get the
links of cars, as a listed guess.

**Left undone.** A toll for an area, or for a cordon whose links can be entered from within, depends on a vehicle's past, and no rule can say that.
Nor can one keep through traffic off a street with `access=destination`, or give one lane of a link to car pools. Each is listed as not used.

## Checked against their sources

The table of general speed limits and several of MATSim's rules had been written from memory. They were later set against the OpenStreetMap wiki's
page of default limits (February 2026), OSRM's profile for cars, MATSim's source, and the validator of the `openmatrix` package.

| rule | finding |
|---|---|
| `XX:urban` was 50 km/h in any country | Wrong in some 70, and in every American state. Only listed countries have a limit now. The rest get their class's speed, as a listed guess |
| `XX:living_street` was 20 km/h but in four countries | It is walking pace in four more, and 10 km/h in four others |
| Motorways | Serbia's limit is 120, and not 130. A region such as `BE-VLG` now has its country's limits |
| A value of time came from the first `scoringParameters` and the first `modeParams` | MATSim goes by the person's subpopulation, and then the default one. With a set for freight first, cars had got its value |
| `traveling` held for every mode | It is the cars' alone, and `traveling_MODE` was not read |
| Of overlapping tolls, the first in the file counts | True of the general costs. A link's own are sorted by their start |
| Change events, cordons, teleportation, `startTime` and `endTime`; OMX's `NA` and `DIM` | As they were written |

The two sources differ on `ES:urban`, which is 30 km/h on streets of one lane, and on `PL:rural`. We kept 50 and 90. We found no source for OMX's `pa-format`, which only
causes a refusal, and did not read MATSim's code for the ends of activities.
