# The synthetic city: no tables, and a real morning

## The problem
Six hundred processes each need a small, changing part of a city of two million intersections and forty million
trips, and the clock runs while they make it. None can afford a pass over the whole: no graph, no list of trips, no
shortest-path index. Yet the streets must be irregular, exactly the trips asked for must depart, and routes must be
within 25% of the fastest.

## Routes
- *A shortest-path library* takes about 22 us a route on 90,000 nodes, by an earlier trial. That is 880 core-seconds
  for the main job before any allowance for its size, and needs the whole graph in every process. Not built.
- *Always turning towards the destination* needs nothing, but a missing or one-way street can trap it. Not built.
- **Chosen:** the irregular streets lie inside squares of arterials, each built to one of 32 plans whose fastest
  paths are worked out at start-up. Between squares a few rules pick straight legs. A vehicle carries its destination
  and its present leg in 8 bytes, so most hops are a shift or a subtraction.

Against Dijkstra's search, 2,000 of the main job's routes are 6.2% longer. The price is that through traffic never
uses local streets, and that rivers and main roads are straight.

## Trips
A hot spot of *destinations* is the hard part: the origin's tile must know of a trip that is defined by its other end.
Drawing it at the destination and posting it to the origin would send messages across the city. Instead a trip's
length is a mix of four bell curves, so the origins of each part lie on a wider bell curve, which can be integrated,
and the destination given the origin is on a third. The integral up to an intersection, times the trips and rounded
down, is the number of that intersection's first trip. So counts add up exactly, and numbers are unique, with no
communication. The curve is a cubic spline in integers, because a floating-point integral that fell by one bit would
give a tile a negative count.

Reading the main scenario takes 1.2 ms. All tiles' roads and timetables take 3.1 core-seconds and 516 MiB.

## Making it a real morning
The hot spots were not changed. Three full runs, judged by `benchmarks/check-morning.py`:

| city | core speed at 08:00, 08:30 | full links in a row | busiest part | finished | forced |
|---|---|---|---|---|---|
| arterials of 3 lanes | 82%, 81% | 1 | 7.5x | 99.96% | 441 |
| 2 lanes | 77%, 70% | 7 | 7.1x | 99.96% | 19,970 |
| 2 lanes, a slower inner city, wider roads by rivers | 40%, 30% | 26 | 7.6x | 99.92% | 33,101 |

The wrong guess was that downtown would gridlock and need help. It had capacity to spare. The worst queues of the
first two runs were at the bridges, where the commuters' hot spot crosses a river, so narrowing every road further
would have jammed those first. The inner city was sized on shorter runs with the downtown spot alone:

| inner arterials, an hour in a lane | inner freeway lanes | core speed at 08:00, 08:30, 10:00 | finished | forced |
|---|---|---|---|---|
| 1,400 | 4 | 61%, 50%, 84% | 99.95% | 3,075 |
| 1,400 | 3 | 57%, 42%, 54% | 91.0% | 243,739 |
| 1,200 | 4 | 49%, 39%, 78% | 99.93% | 6,718 |
| 1,100 | 5 | 46%, 35%, 74% | 99.89% | 10,985 |

Narrow freeways lock up and stay so. Slow arterials give more congestion and still clear. So the freeways keep five
lanes, and inner arterials carry 1,050.

| check | needed | found |
|---|---|---|
| traversals | 1.8 billion | 2,022,793,769 |
| busiest of 600 parts at 08:00 | 6x the mean | 7.6x |
| of the 30 busiest at 07:00, gone at 08:30 | 15 | 24 |
| speed in the core at 07:45, 08:00, 08:15, 08:30 | under 50% at the peak | 45%, 40%, 35%, 30% |
| full links in a straight row | several, taken as 4 | 26 |
| trips finished | 97% | 99.92% |
| of each hot spot's | 90% | 99.37%, 100.00%, 99.99%, 99.79% |
| forced releases | under 0.1% | 0.0016% |
| routes against the fastest | 25% longer at most | 6.2% |

The script takes "at 08:00" as the bin that ends then, the core as one radius around the first hot spot, and a link as
full when its queue reaches 70% of its storage.

These are the findings on the sequential engine's output. At commit 985fcb5 it took 1,483 s and 1.9 GiB on a busy
machine, for 2,361,236,298 events, with the row digest `38ff4c2c0e93688d` and the event digest `c309b3557841ad94`. The
tuning runs above used a throwaway lock-step driver on 12 threads, whose last run gave the same totals.
