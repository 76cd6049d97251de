# How do the trips between zones find their routes, with tolls or without?

## The problem

Chicago Regional has 1.3 million trips among 1,790 zones. With eight times its storage, a replanning took 48 core-seconds without its tolls, and 400 with them.
Trips that left one origin within five or fifteen minutes shared a search to every intersection, which is about 15,000 searches. With tolls each kept up to eight ways to a vertex, in a hash map.

## The choice

**One tree for each destination, class and two hours.** It has the cost from every vertex at 40 moments, five minutes apart, side by side in the lanes of vectors. A trip then needs no search: it takes the exit that is cheapest by
its own clock and the tree beyond. Since the cost is known for each moment of arrival, tolls need no second label. Bans and turn penalties are in the vertices, as in any search.
The route is timed exactly as it is followed, so it is always lawful, and is proposed only if it pays. The gap is still found by exact searches.

A destination needs the trips of all origins. Each machine sorts the plans by destination once, on its shelf, and the destinations write proposals into tables of their own. So nothing is sent, and nothing is rolled back.

Trees are not used with signal plans, whose cycles are shorter than the five minutes. Those networks, and destinations with few trips, keep the searches that an origin shares.

**The search with tolls** now keeps its ways in one array, and drops a beaten way before it enters the heap. It finds the same routes as before.

**A desk searches less.** Its searches on the forecast were 55% of an admission. Of the trips that share a tree it now searches only for those that propose a route, and looks at 1.5 links for each that its trips drive, in place of 4.

## What each change gains

These are core-seconds, once each, with one worker on a machine so busy that the same work varied by 30%. Chicago Regional was imported with `--period 07:00-09:00`, and has `--set network.storage_factor=8`, since it locks up otherwise.

| Chicago Regional | loading | replanning | admission | gaps, % |
|---|---|---|---|---|
| With tolls, before | 15 | 400 | 85 | 59.7 |
| With tolls, and only the cheaper search | 12 | 240 | 44 | 59.7 |
| With tolls, and trees too | 12 to 29 | 36 to 38 | 39 to 50 | 59.7, 16.4, 6.1, 3.1 |
| Without tolls, before | 13 to 26 | 48 to 60 | 35 to 54 | 63.5, 14.6, 5.1, 2.6 |
| Without tolls, with trees | 12 to 25 | 27 to 33 | 48 to 51 | 63.5, 14.8 |
| **And desks that search less** | 16 to 26 | 26 to 28 | 24 to 33 | 63.5, 17.1, 6.1, 3.1 |
| And desks that do not search | 11 to 19 | 21 to 30 | 16 to 17 | 63.5, 19.9, 8.3, 4.6 |

So tolls now make a replanning 1.3 times as dear, where they made it 8 times. Where there are no trees they still make it 5 times.
With tolls a first iteration costs a fifth of what it did. Without them an iteration costs 0.6, and the same gap about 0.65, which **misses** the aim of a third.

On Chicago Sketch, trees took a replanning from 3 to 5 core-seconds to 2 to 3.4, and searching less took an admission from about 3 to about 2. The fifth gap was 0.28% either way, and 0.30% before.
Its loadings take 7 to 13, so the study as a whole gains only a fifth.

A replanning of Chicago Regional now spends 36% on growing trees, at about 7 ms each, and 16% on following them. Most of the rest goes on following and timing each trip's own route, at both its ends.

## What failed

| idea | result |
|---|---|
| Followers that may turn back | They circle on zones' connectors, and a prototype found only 80% of the saving. A follower now never comes back, and backs out of a dead end |
| Trees that read all lanes of undelayed links | 15.7 core-seconds for 11.6, in a prototype that knew no rules. That one found 99.8% and 99.9% of the exact saving on the two Chicagos |
| Inflated bounds in a desk's searches, so that it can make more | The second gap was 17.5% and 17.4% with half and all of the trip's share of delay, for 17.1% with none and a fifth more looks |
| Giving up a trip once its tree shows no saving, and passing on only gains of 3.6 s | No gain beyond the noise |
| Trees for the synthetic city | Not built. Its two million destinations would cost over 2,000 core-seconds, even by districts |
| Trees for Sioux Falls | The gaps fell as fast, but nothing was saved on 76 links. And its hours came out 2.5% lower: about 75,100 with two seeds after 15 iterations, where the earlier searches gave 76,900 to 77,100, and both gaps were under 1%. That is [drift](#why-sioux-falls-differed). On Chicago Sketch the two agree to 0.2% |

## Why Sioux Falls differed

Its hours go on rising for a hundred iterations at a gap of well under 1%, and the two ways of finding routes climb at different speeds. So after 15 iterations either may be ahead.
These are single studies with `--gap 0`, with trees allowed on any network. The first trial's demand was not recorded, so these are two near it.

| vehicle-hours after | 15 | 30 | 60 | margin at 60 | 40 more by the other way |
|---|---|---|---|---|---|
| 0.57 of the demand, by searches | 71,460 | 72,248 | 73,564 | 3,314 | 75,148 |
| By trees | 74,527 | 74,831 | 75,445 | 1,985 | 75,933 |
| 0.6 of the demand, by searches | 91,532 | 93,130 | 93,991 | 3,024 | |
| By trees | 92,815 | 94,219 | 94,689 | 949, at 80 | |

Here trees are the higher, by up to 4%, where they had been the lower. The difference shrinks, and each lies within the other's margin. Searches that start from the trees' routes stay there, at a gap of 0.3%,
while trees that start from the searches' routes go on up. So we saw one equilibrium and no fault in the trees. Two studies that stop at a gap of 1% cannot be compared more closely than their margins.
