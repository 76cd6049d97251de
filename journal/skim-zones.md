# Skims for zones of several nodes

**The problem.** A zone's trips are spread over its nodes, and its skims stood on the first. Two zones that mirror each other got 300 s and 60 s
for trips that took 180 s. Skims are now means over the pairs of nodes.

**What that costs.** A search from every node is out of reach where zones hold whole districts, as made-up demand's do. So past a budget, each zone keeps an even
spread of eight. We timed `assign --iterations 1 --sequential --no-report` on a street grid of 62,500 intersections and 400 such zones, once each, on a busy machine.
The first row is a release build, and the others are of the optimised development profile.

| skims | core-seconds |
|---|---|
| From the first node | 8 |
| From eight, following each route back for its length | 228 |
| From eight, keeping the lengths on the way | 68 |

We had expected the searches to cost most, and so eight times as much. But there are 64 times as many routes to follow. The last two rows give the same file.
