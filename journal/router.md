# The router

**Problem.** Each iteration must know, for a million trips or forty million, whether a faster route exists under times that
change through the day and from one iteration to the next. That must cost no more than the loading does.

## The search

A trial before this code compared searches on the main job's graph of 6.4 million links, with its real link times:

| search | intersections settled | µs a trip |
|---|---|---|
| Dijkstra | 9,600 | 1,680 |
| A*, by straight-line distance | 1,970 | 360 |
| A*, 8 landmarks (16 gained nothing) | 900 | 180 to 260 |
| The same, told the time to beat, at a step of 1/4 | 52 | 14 |
| The same at a step of 1 | 210 | 45 to 67 |

A customisable contraction hierarchy, in a city of 500,000, took 48 s to order, 4.3 s for each set of link times, and 364 µs a
route, against 132 µs with landmarks. Short trips on a grid suit it badly, and it would need a set of times for every bin.

**Choice.** A* with landmarks on empty roads. The saving rule makes it cheap: a trip's roll is known before its search, and fixes
the time that a new route must beat. For most trips the landmarks prove at the origin that none can. Replanning Chicago Sketch's
1.1 million trips takes 0.6 s, against 3.5 s for loading them. Berlin is the other way round, 0.7 s against 0.25 s, because with
31,000 trips all are in the gap's sample and need a whole search.

**Ties** go to the lower arc, and the search goes on until no tie is left. Otherwise a route would depend on the landmarks, which
change when a project closes a link, and closing an unused link would stir up the whole network. Now it saves exactly nothing.

## The travel times

The loading gives the mean time of the vehicles that *left* a link in each five minutes. The router moves each mean back to when
they entered, samples that curve every five minutes so that a look-up needs no search, and raises it wherever entering later would
mean leaving earlier. Waits at an origin are kept exactly. Three things were wrong or nearly so, and the gap by the times really driven
showed two of them. It is worth its one total.

- **A queue left at the end** may have let nobody out for an hour, and so has no rows. Its last vehicle now gets one.
- **A link that an incident shuts looks empty**, because vehicles wait for it on the links before it. In a small town with a closure
  the gap stuck at 4%, and trips took 6.6% longer than the router thought. The router now reads closures from the scenario.
- **Bad luck at a red light looked like congestion.** Only cells slower than the empty link are kept, so a lone vehicle that met
  red was recorded and one that met green was not. A mean must now exceed the signal's mean wait by a multiple of that wait over
  the root of the number of vehicles. After 20 iterations of `small.toml`:

| multiple | gap | by the times driven | the same with a tenth of the trips | rows of the first loading |
|---|---|---|---|---|
| 0 | 0.82% | −0.56% | 1.05% and −2.02% | 31,147 |
| 1 | 0.82% | −0.34% | 1.04% and −1.53% | 21,773 |
| **2** | 0.80% | 0.17% | 0.95% and −0.48% | 12,378 |

## How it is checked

A test compares time and route with a plain Dijkstra for 12,000 trips of a jammed town. `benchmarks/check-gap.py` shares no code with
the router, and reads only a study's files. It found the same times to the millisecond for 20,992 trips of Anaheim, 20,012 of
Chicago Sketch, 22,349 of Lima and 10,402 of Berlin.

## Not done

Every worker builds the graph and its landmarks again for each replanning. For the main job's city that is several seconds and
several hundred megabytes, where once for each machine and study would do.
