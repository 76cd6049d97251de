# Classes, tolls, bans and signal plans

**The problem.** Every truck used a link for cars, everyone paid any toll, and 1,545 of Lima's 88,695 trips made a turn that its `movement.csv` lacks.
There were three searches (the import's trees, its hierarchy, and the studies' A*), all on nodes and on time alone. Whatever replaced them had to leave the
digests and the speed of a scenario without rules as they were.

## Turns

| option | why it was or was not taken |
|---|---|
| Search on links | Three to four times the vertices everywhere, even for a network with one ban, and no bans over several links. Not built |
| Split nodes at import | It would change the numbers of nodes and links, which results and projects share. Not built |
| **A vertex for each history that some rule begins with** | Taken. These are the states of Aho and Corasick's automaton. A network without rules has none, and is searched exactly as before |

The router and the model ask one `Rulebook` what a link costs, so a rule is written once. The search is checked against one that remembers the last three
links of every way, on 100 random tangles.

The import's trees now use the same search. They sum seconds as floats and keep the first of equal ways, and integer milliseconds or the studies' rule for ties
would have changed every fresh import's routes. So the search has a rule for ties as a parameter, and that clock reads in the bits of floats. Anaheim, Chicago
Sketch, Lima and MATSim's `equil` then gave both digests of `ca1633c`. The library's contraction hierarchy stays for plans on networks without rules, for the same
reason; it cannot know the time of day.

One label for each vertex is not exact once tolls meet times that change, since a dearer and earlier way may win later. Labels for every pair of time and money would be, and
can be as many as the tolled links. Edition 5 [keeps up to eight](bugs/search-misses-a-dearer-way-that-wins-later.md).

## Classes

A class in the event would have changed its bytes, and so the `event_digest`, and the plans' tables too. A vehicle already carries its trip's number, so the compiled network has a byte for
each trip instead. Storage stays in whole places: a size of 2.5 takes two or three by the trip's number. Headways are exact.

## Bans that hold for some hours

A driver on a fixed route can be delayed into one. Holding such a vehicle until the ban lifts would turn half a minute of delay into two hours, for it and perhaps for everyone behind,
and that would swamp a comparison. So routes keep a minute's margin, and the few who are caught drive on and are counted.

## Signal plans

One queue for each link cannot serve a protected left turn: the first vehicle that waits for the arrow stops the through lanes for a cycle. Each lane group is therefore an approach of its own
inside the intersection, so booking, merging and forced releases needed no change. The groups' tallies are added up at the end of a bin. The mean wait for green is charged to the turn
and taken out of the link's delay, or a route would pay it twice.

Telling a study's forecast of the capacity that a plan takes away gained nothing, and was removed. Lima with its 165 plans converged in 4 iterations at 1.5 times its demand and in 5 at twice,
with it or without.

## What it costs

User time for each event of a whole sequential run, in release builds on a busy machine: the median of nine runs taken in turn, and their range. Lima has eight times its trips, over a day.
"Every rule" is its own bans and plans, two classes of different sizes, a penalty on every left turn, tolls on 5% of the links, truck bans on 1%, and 200 links that change in the morning.

| | `ca1633c` | with the rules built in |
|---|---|---|
| `small.toml` with 100,000 trips | 396 ns (365 to 404) | 393 ns (368 to 416) |
| Lima, no rules | 319 ns (267 to 337) | 327 ns (308 to 348) |
| Lima, every rule | | 469 ns (431 to 482) |

That is 1.43 times, and the aim was 1.3. It was 1.6 while every link with a ban sent each vehicle to the rulebook. Skipping the bans that always hold, and keeping for each exit the
approaches that have a rule, halved the time spent there. Most of what is left is spread through the handler. Not tried: the class in spare bits of the route, and a vehicle's size in its
approach's first cell, each of which would save a cache line.

The import at first searched for each trip alone if any rule changed within three hours of its period, and took 144 core-seconds for that network at 15 times its trips, in a development build.
Sharing trees among the trips that cannot meet a change, together with a table of the turns on which no rule bears, made that 43. Without rules it takes 6.

On a fork whose closed form sends 537 of 1,500 drivers over the tolled road, a study sends 527. Link times in bins of five minutes are the likely cause.
