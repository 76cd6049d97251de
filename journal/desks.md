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
