# Admitting and searching in a large study

## The problem

On the main job's city and 100 machines, the first admission took 193 s, and more machines could not help. It had eight desks, each of which heard a random eighth of the trips.
A recovery starts every desk again, so with a machine lost each minute it would never have ended. The first replanning took 8,900 core-seconds, and the second 5,300.

## Desks by place

| option | why, or why not |
|---|---|
| More random desks | On a city of a fortieth the size, 32 did as well as 8: a gap of 1.8% after one step, for 2.4%. But one switch then fills a side street, so every desk must forecast the whole map |
| Regions that also hear each other's trips | Not built. Downtown lies in all of them, and sets the pace |
| Links as LPs that add up the desks' claims | Not built. A desk's forecast would depend on messages, and so be rolled back |
| **Ranges of origins, which learn each other's claims from a sample** | A desk's work and memory go with its own trips, and it needs no message |

A desk takes each of its switches on a link to stand for all the proposals for that link over its own. The desks' shares then add up to one, so together they cannot overfill it.
A link that has no delays is not forecast until it would be 60% full, where before that was 20%. That cost Anaheim and Winnipeg an iteration at most. Moves are no longer sorted.

## Fewer searches

In the first loading of that smaller city, 86% of the trips lost under 5% of their time to delays. They made 85% of the searches' work, and five sixths of what they could save was down to poor first routes.
So each trip needs one thorough search, and few need another. A large study takes its first step at 20. After that a trip searches only if it would switch to its own route with no delays.
A refused proposal is remembered, since that trip's route is still poor. A share of the others search anyway, which follows the part of the gap that those rules miss.

| trial | result |
|---|---|
| 32 sets of landmarks all over the map, with the time to the nearest of each | 2,046 links looked at for 3,059, at one landmark in 16,384 intersections, and 2,184 at one in 4,096. It triples the landmarks' cost and doubles their memory, and was left out |
| Skipping the clock for a link that leads somewhere known sooner | Kept. It changes no route, and was not timed alone |
| A tree for three bins, where a zone has few trips in each | Kept, and not timed alone |
| No limit on a search at a fork | In Chicago Regional's gridlock, choice took two thirds of a loading. It now gives up after 150 links |

## At full size

One run of `assign scenarios/tidewater.toml --workers 32` on 32 cores, which was stopped after 870 s and 23,700 core-seconds. Nobody has yet seen it reach 1%.

| iteration | ends after | gap | vehicle-hours | switches | unfinished |
|---|---|---|---|---|---|
| 1 | 324 s | 22.5% | 8,398,559 | 21.7M | 33,494 |
| 2 | 484 s | 11.0% | 7,526,401 | 3.1M | 275,533 |
| 3 | 627 s | 9.0% | 7,375,204 | 1.9M | 234,328 |
| 4 | 764 s | 3.5% | 7,049,567 | 1.5M | 45,070 |

A later iteration takes about 55 s to load, 70 s to replan and 15 s to admit. The first replanning took 220 s. The step stayed at 20, and the rules for searching missed a quarter of a percent of the hours.
A first step of 5 with eight desks gave 10.7% in the second iteration, so the larger one gained nothing there. Forks that were newly blocked lost 1.1M crossings in the fourth, and a study needs under 0.4M to converge.
