# Borders between tiles

## The problem

On 100 machines the main job took 18 s, and its workers spent two thirds of that waiting for GVT. A tile was a run of 64
consecutive LPs, which in the synthetic city is a square of 8 by 8 intersections. The city's short links, of 8 to 29 m, lie
within quads that start at odd coordinates, so a quarter of them joined two tiles. An event that crosses a border with a delay
of a third of a second is nearly always a straggler, and its corrections cross again, one message at a time.

A trial moved the quads by one block, which makes another city with the same statistics. Each figure is one run at `49da2ab`,
with no balancer.

| borders | window past GVT | night time, s |
|---|---|---|
| Any link | as it was | 17.8 to 21.5 |
| Any link | wide | 26.1 |
| Long links only | as it was | 15.0 |
| Long links only | wide | 12.3, 12.2, 12.0 |

So the chains of corrections ran over short links. The product must move its tiles and keep the city, whose digests are pinned.

## A tile is any set of LPs

A model may give a `Tiling`: the tile of an LP, the LPs of a tile, and the borders between tiles with their least delay and
likely traffic. For each event the kernel needs the tile, and the LP's index within it. We weighed four ways, by reasoning
and not by measurement.

| way | why not, or why |
|---|---|
| Renumber the LPs | An LP's number is in every row and digest |
| A table from LP to tile and index | 8 MB in each of 600 workers, and a cache miss for each event |
| Add a constant to the LP's number, and shift | Column 0 of each band would join the tile at the far end of the band before it, and so join machines that are not neighbours |
| **The model computes the tile, and the tile finds the index** | The city's `tile_of` is one multiplication by a reciprocal, some shifts and a look at a table of 178 rows, all inlined |

`LpSet` chooses how to find the index when the tile is built. Any 8 by 8 window of the city holds each value of the lowest six
bits once, so there the index is `lp & 63`, as it is for a range. Other sets get a small hash table of their own. That is
the case for the ragged tiles at the city's edges, for narrow cities and for imports. We had first meant to leave holes in
ragged tiles, so that the mask would always do, but then every loop over a tile's LPs would have had to know of holes.

Tiles in the city now start at odd coordinates, and are whole quads even in a city of nine intersections. No link under 4 s
leaves one, whatever `short_links` is. The main job's digests are unchanged. One price is that trips are dealt by the old
squares, so a tile draws the origins of four squares' trips to find its own.

## Imports

The import contracts links whose delay either way is under 4 s, shortest first, into groups of at most 128 intersections. METIS
then cuts the graph of groups, where a link weighs its routed trips over its delay. The tile of each intersection is stored in
the compiled network. Intersections keep their numbers along the Hilbert curve, so no output depends on METIS.

| network | tiles | links cut: ranges, METIS | short links cut | least delay on a border, s |
|---|---|---|---|---|
| Berlin, 11,566 nodes | 361 | 22%, 15% | 36, 0 | 1.8, 7.9 |
| Lima, 2,232 | 278 | 47%, 36% | 42, 0 | 0.5, 4.5 |
| Chicago sketch, 933 | 466 | 85%, 68% | 500, 0 | under 0.1, 20.4 |
| Anaheim, 416 | 413 | 100%, 100% | 3, 0 | 3.3, 7.2 |

METIS keeps its random numbers in a global, so calls are made one at a time, and the same input compiles to the same bytes.

## Not done

- We did not time imported networks before and after. The table above counts borders, and no more.
- The runs of a study (`tidewarp assign`) still use ranges, since they read each tile's plans as one block of a table.
- Borders are not priced by the stragglers measured on them. The planner weighs a border by its traffic over its least delay.
