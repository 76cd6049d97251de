# Ratios that are right

## The problem

A project that changed nothing got a ratio of 7.98, and a toll that only ended trips got 17.8. The appraisal's oracle agreed with both, since it starts from the stored tables, and those were wrong.
Its draws also had `--iterations`, which gives every project the same number. So the new tests start further back: from the project's own comparison, and from the trips.

## One iteration for both cases

| option | why, or why not |
|---|---|
| Give every project the base's last iteration | Not built. It doubles the work of projects that had settled, and their figures would hang on the others |
| Make the base's earlier iteration again | Not built. It repeats up to half of the base's line, on one core, at the very end |
| Sum the base's distances at every stage | Not built. It drives loadings that no project needs, and a comparison that goes on from the ranking would still lack the routes |
| **Keep the base's routes, times and response at each stage that it passes** | Chosen. There are two such stages at most with the usual budget. It also ended two bugs of work that goes on from a ranking |

## What part of a changed trip's worth is money

The office prices an hour higher than the routes do, so the split matters. Let time and tolls move together from the base's to the project's. A trip is just made at one point of that way, and its worth has the time and the tolls of that point.
Summed over the trips, that is the mean number of trips along the way times each change, of which the rule of a half is the straight-line case.

A split in plain proportion to the two changes is the same while a trip's worth lies between the two costs. But if a toll buys a faster road, the changes can cancel, and the proportion has no bound. So the point is held to the way, and what is left goes by the sizes of the changes.
The changes are those of the whole cell, since its trips respond together.

## A zone's costs

The router's costs were right in sum, since they were scaled to the driven ones, and so each error went to all zones. Sharing the error only among the zones that change would still move it from a closure to a widening elsewhere.
The table `trips` has no tolls, and a vehicle does not carry them. So a loading writes a row for each trip's time and each toll, aside from its digest.

## Stored results

Both wrong figures are in folders of release 0.7, which the method of their runs tells. Neither can be mended from what is stored. Leaving distances out for all projects, as for a ranking that kept none, would change the right ratios too. So only the projects that it concerns lose theirs.

## Files that contradict themselves

An opening year for each project would be a new column, and one order of ratios for different periods. So a project that is not built by the opening is refused. Going by its first capital alone would pass a design in 2028 for a road of 2040, and refusing all later capital would refuse every resurfacing.

A life that ends early is another matter, since a programme of signals and bridges is an ordinary file. Its benefits stop then, and nothing is refused. At first any life kept a project open, and a tester doubled a ratio by adding a repair of a thousandth.

TAG's rule on residual values is from working knowledge, like the rest. One flat rate under TAG gets only a warning, since no rate is built in to take its place.
