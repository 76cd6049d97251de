# Emissions by link

## The problem

`measure` looked a rate up once for each trip, at its mean speed. Rates by speed are U-shaped, so that could reverse a result.
A hundred cars drove 4 km of street at 20 km/h and 20 km of motorway at 110. Lowering the motorway to 80 gave +44.6 ± 0.00 kg of CO2, where the same rates give −100.
On a widening in Roanoke it gave −4,142 kg, against about −2,200 link by link.

## The options

Emissions are given by class and by the zone in which a trip starts, with a margin over a comparison's seeds. Rates are known only when `measure` runs, long after those seeds' runs are gone.

| option | why not |
|---|---|
| Sum `link_stats` by link and bin | It has no classes and no origins. A truck's rate is five times a car's |
| Walk each stored route through the links' mean times | Plain runs and days with diversions have no stored routes, so it would need a second mechanism |
| Drive the run again in `measure`, and nothing else | A comparison keeps the routes of its first seed only, so the margins would go |
| Let each vehicle carry its distance by speed | A vehicle is the event, so every run would pay for it |
| **A row aside for each traversal** | Chosen. None of the others was built |

`output.aside_speeds` writes the trip, length and time of each traversal. `measure` drives a run again for it, as for the [ledger](ledger.md).
A comparison's last loadings, which were run for their volumes anyway, write it, and the comparison keeps the distance at each whole km/h by origin and class.
The fast path tests one flag for both tables, where it tested the ledger's alone.

A row for each traversal is some forty times the rows of `trips`. So a loading with over 8 million traversals records a share of them, drawn by a hash of the seed, the trip and the link.
The share is a power of two, so that the base's and the project's draws nest. The draw differs between seeds, so its noise is within the margin.

A vehicle's own speed on the link is used, and not the mean of its bin. Time at an origin or in a turn's penalty has no distance, and a rate by distance gives it nothing.

## Rates of unlike vehicles

An unknown column of text was passed over, so `vehicle_type` made one zigzag curve of cars and trucks: 4,680 kg for 1,250. Adding that heading would have mended one file.
The rule now is that the rows of one curve may differ only in speed and rates. That also catches `fuel`, `road_type`, and a class that is named only in the first row of its block.
Its headings and classes come from [the dictionary](stated-readings.md). There is no statement for it: the file is a few rows that its user wrote, so a doubt is refused with the heading or the name to write.

## The cost

Roanoke's widening, with two seeds and one iteration, kept its digest. `speed_sums.parquet` took 1.2 MB, and `trip_sums.parquet`, which is no longer split by speed, fell from 1.3 MB to 34 kB.
Measuring the first seed's two folders by driving them again for their speeds took 63 processor-seconds, against 30 from the kept sums.
The comparison took 619 processor-seconds against 526 for `211d5a8e`, and `measure`, which does almost the same work in both, 30.6 against 25.6. Those were single runs of separate builds on an overloaded machine, so they show no cost and exclude only a large one.
