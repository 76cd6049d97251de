# Maps that contradict themselves, and rules that are not obeyed

## Undirected rows

Roanoke's published network has `directed` 0 on every row, and a row for each direction. The import saw that for paired rows, and gave the other 1,957 a way back in silence.
In a run, 49% of the interstates' travel was on the wrong carriageway.

One file has one convention, so the file now decides, and not the row: if most undirected rows have a partner, the rest are one-way. With every `directed` set to 0, Roanoke
now gives the same `network.bin` as with 1. Where partners are a minority, lone rows still run both ways, as the specification says. Either is a guess until `--undirected` settles it.
A wrong choice of one-way cuts zones off, which the check of routes then refuses.

## Connectors and zones

Roanoke's 752 connectors have 0 lanes, to mean no limit. They were dropped, and the refusal blamed the roads. Opening every such link would open the closed half of a one-way connector.
So they are opened only if no link of their type to a centroid has lanes and capacity. A refusal for want of links or routes now counts the links that were left out, by reason.

Micro-zones share their numbers with junctions, and gave 100 vehicle-km for 350. Zones that are not at the centroids which `node.csv` marks are now a guess, or a refusal if they are most.
At first one marked centroid was enough for that, which refused a sketch whose only centroid was there to be driven round. No table could fit fewer than two.

## Trips with no route

Up to a fifth of the trips, and any number under 100, were dropped with a note. Now over 2% is refused until `--accept routes`, however few they are.
No documented example needs more. The published networks of Lima (with and without its turns), Arlington, Tucson, Chicago (three), Roanoke, Anaheim, Sioux Falls, Barcelona, Winnipeg,
Eastern Massachusetts, the Gold Coast, Berlin (two), Helsinki, Kelheim and `equil` give the same `network.bin` as `211d5a8e`.

## OpenStreetMap's tags

One list of keys said what was obeyed, a second what was listed, and a third whose conditions were read. `maxweightrating:hgv` was in the first for some values, and not in the second.

| option | why not |
|---|---|
| List every tag that no reader looked up | A look-up is no obeying: the weight was read, and dropped if over 3.5 t. And a city has hundreds of keys that only describe |
| **Judge a key by its parts** | Chosen |

A key is a rule if it begins with a kind of vehicle, a limit, `oneway`, `lanes`, `toll` or `charge`, and names no vehicles that the demand lacks. Such a tag is listed unless it has one of the forms
that the readers obey. The same test says whose conditions are read. A test draws 400 tags from those parts, and demands that each changes `network.bin` or is listed.

The parser of opening hours gives a lone comment as "always", and reads `SH Mo-Fr` as `SH,Mo-Fr`. Comments, fallbacks, open ends and days within holidays now make a condition one that is listed and not used.
