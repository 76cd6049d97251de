# The compiled form of an imported network

**Problem.** The file travels inside the scenario, every worker process opens it, and it comes from outside.
A model can refuse a scenario when it opens it, but not later, when it builds a tile.

**Options.**
- *A compressed block for each tile.* Dropped on paper. A link between tiles is in two blocks, which a forged
  file can make disagree, and finding that out means decoding everything in every worker. The tile size would
  also be fixed at import.
- *Sections in the order of the intersections, read in place.* A tile is one block of each section. The graph
  has fixed-width records, so checking it is one pass. Departures and routes are streams whose decoders accept
  any bytes: a bad exit ends the trip, and a bad time ends the origin's list. A checksum catches accidents, and
  a forger gains only a scenario that could have been written honestly. Chosen.

| | Trips | A byte for each link of a route (864df9e) | Bits by the number of exits | Time to open |
|---|---|---|---|---|
| Lima | 29,565 | 0.90 MB | 0.69 MB | 0.2 ms |
| Berlin | 31,206 | 2.55 MB | 2.03 MB | 0.3 ms |
| Chicago Sketch | 1,137,478 | 5.12 MB | 4.30 MB | 0.3 ms |
| A grid of 250,000 intersections, 3 rounds | 299,082 | 141 MB | 75 MB | 14 ms |

A vehicle has 64 bits for its route, too few for Berlin's 130 links. It carries a position in the file's
routes, which every worker has, and its destination. The price is that each worker holds the whole file.

**Numbering.** Intersections follow a Hilbert curve. Without coordinates, a breadth-first order would make
tiles thin rings, so the import draws a map first: each axis is the difference between the hops to two
far-apart nodes. The report gets a picture from that too. On a shuffled 64 by 64 grid, the share of links that
leave their tile of 64 is 11.1% with coordinates (whole 8 by 8 squares), 11.6% with a fifth of them
missing, and 19.9% with none.

Links are numbered by their downstream intersection, so that a tile's are consecutive. Removing one would then
renumber the rest and spoil a comparison of two runs, so `--without-link` only bars it from routes.

**What the tests found.** Changing each byte of a small file, with the checksum forged, gives a refusal or a
run without a fault. Mangling the *input* files found one bug: a coordinate such as `1e300` was accepted,
became infinite in single precision, and the import then refused its own output without naming a line.
