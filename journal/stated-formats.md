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
