# Reading what a file means

**Problem.** Other tools' own examples were misread. Path4GMNS ships a `settings.yml` and a `settings.csv` with each network, so its Lima
got 59,130 trips for 29,565. Its two-corridor example and DTALite's four-node one were refused, because a node on the freeway passed for a centroid.
Most such faults had one cause: a rule of thumb was applied where the files had stated the answer.

## Numbers

`1.200` is 1.2 or 1,200. These were the ways to tell.

| Option | Outcome |
|---|---|
| Semicolons mean decimal commas | Wrong for `to_csv(sep=";")`, and silently |
| Refuse every number with three decimals in such a file | Refuses nearly any column of lengths |
| Hold the table in memory, and look at it all first | A list of 40 million trips is over a gigabyte |
| At the first doubtful number, read the file again until one proves the mark (kept) | Costs nothing where there is no doubt |

A column of whole trips has no proof, only `300` beside `1.200`. No program writes that pair if the point is decimal, since it gives every
number three decimals or drops the zeros, so the pair counts as evidence. In a file of commas it does not, since `1.500` beside `2` is easily typed.

## Text

Bytes that were not UTF-8 used to be read as Latin-1, line by line. Now one decoder reads UTF-8, or UTF-16 by its mark. Refusing every bad byte
would have stopped files whose only fault is a street's name, so only ids are refused.

## What `auto` admits

osm2gmns writes `auto` on every road, and the specification's example groups trucks under it. To DTALite it bars trucks. A definition
settles it, and so does any link that names trucks. For the rest we first asked whether most links were `auto`. A town with two such links of four
then lost all its trucks. The question now is whether trucks would keep half of the network in one piece.

## Closures for a period

Path4GMNS closes a link for the trips of a period, and not for a span of time. With the period's own hours, trips that leave in its last minute
would reach the link after it had opened. So the closure lasts until the next trips leave.

## Signals

Arlington's morning plan adds up to 161 s by its rings and barriers, against a stated cycle of 120 s. By its NEMA numbers it is exactly 120 s.
Lima's has no rings at all. So three layouts are tried against the cycle. Arlington also keeps two controllers under one plan. Giving each
phase to the first controller that lacked its number moved the second's phase 9 into the first, and no layout fitted. A controller now ends where a number repeats.

## Lanes

With `lane.csv` unread, cars got the bus lanes. The specification's `lanes` counts those, and no lanes for bicycles or parking.

| Option | Outcome |
|---|---|
| Take every closed lane off `lanes` | Arlington's link 31 has 2, beside a bicycle lane and a parking lane, and would be left with none |
| Count the open rows | Closes a road whose only row is its bus lane |
| A parallel link for each reserved lane | Not built: turns, signals, counts and projects all name the one link |
| Take off reserved motor lanes, within what the rows and their numbers allow (kept) | A car pool's lane is shared by all once the demand has car pools |

## Wrong guesses

- `trip_count` looked like a heading for volumes. In ActivitySim it is the number of trips in the tour.
- `EV` is an electric car among modes, and the evening among periods. A table of five periods would have loaded only that one.
- Taking `a_node` for `from_node_id` would have let AequilibraE's own tables in, with their `direction` and `_ba` columns unread.
- A connector's bend was first told by sharing a zone with its neighbour. That freed two of Lima's real centroids, where every node has a zone.
