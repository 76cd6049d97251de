# Balancing many machines without new neighbours

## The problem

The balancer made the main job slower: 10.2 s against 7.9 s on 100 machines, and 17.2 s against 13.5 s when ten of them were slow. We had blamed the network,
[wrongly](critical-path.md). Two things lost. To let tiles move, machines were laid like bricks, with six neighbours and not four, which cost 45% more frames before anything
had moved. And diffusion moved a few tiles in every period, each move making a stall: stretches of over 60 ms took 2.8 s of a night.

Meanwhile the busiest machine of a quarter hour had 1.6 to 1.8 times the mean's time. The torus had already spread the hot spots, so this came from the machines.

## The design

Walls run the whole length of the map, and the strips between them go in turn to the columns and rows of a grid of machines. Wherever the walls stand, every
machine and every worker has four neighbours. A row has one height, so machines of like capacity must share a row. There are therefore two kinds of plan:

- **moving walls**, which follows demand and small changes of capacity, and moves few tiles;
- **a new grid**, which sorts the machines, may leave out the slowest, and moves nearly every tile.

A trial that was told the capacities in advance had gained 1.11x when calm and 1.26x with ten slow machines. Ours must measure them, and pay for the move.

## Measuring capacity

| option | result |
|---|---|
| A timed loop of 10 ms before the run, so that the first placement is already right | It varied by 10 to 60% between tries on one machine, and did not single out the machines that later held the path. Their extra work comes only with the run |
| Cores that the host says are free, times the speed of events | This was the old way. It misses the network's interrupts, the agent and etcd |
| **Work done, over the time for which workers wanted a core** | Chosen. After two or three periods it correlates at 0.6 to 0.85 with the rest of the night |

A machine also has a fixed cost for its packets and polls, of about 0.4 of the mean machine's demand. Our first version left that out. A machine that lost tiles then looked slower
than before, and lost more, and the plans never ended: 9.66, 10.00 and 8.71 s against 9.46, 8.97 and 8.20 s without the balancer.

## Paying for the move

We expected a new grid to be cheap, since a tile's state is small. But a tile travels with its history.

| 49 machines, half the city | bytes for each tile | stall | balancer, s | none, s |
|---|---|---|---|---|
| Moving at once | 100,000 | 0.6 to 1.3 s | 7.47, 6.72, 6.97 | 7.28, 6.74, 7.14 |
| **Holding the leaders until GVT has caught up, and then moving** | 30,000 to 38,000 | about 0.3 s | 7.65, 7.04, 7.14 | 7.30, 7.54, 7.26 |

After the move the run went 1.14x faster, and in a night of 7 s the stall took nearly all of that back. So a plan is made only if its gain, over the time that it is expected to last, repays it.

| 100 machines, lead 3 | night time, s |
|---|---|
| No balancer, the stacked torus | 11.62, 11.76, 11.11 |
| **Starting from a grid with equal shares**, so that most of a machine's tiles go to one other | 11.82, 10.74, 10.70 |
| The same, with the first plan made however idle the machines are | 11.66, 10.95, 10.94 |
| Starting from the torus, with large batches sent directly | 11.97, 11.99, 12.23 |
| Starting from the torus, with all batches by two hops | 11.46, 11.27, 12.20 |

The runs that sorted once took 10.7 to 10.95 s. Those that sorted again, for a predicted gain of 9 to 13%, took 11.3 s or more. And in a city with one narrow spot, a night of
6.1 s became 6.7 s, because of a new grid that gained nothing. Both had one cause: we charged 0.14 s for a new grid besides its bytes, and it costs about 0.4 s, in new
connections, fresh pages and a run that must regain its pace. It is now charged that. The variants are in b731e2d, behind `--trial`.

## What was taken out

Bricks, the first planner of walls, the re-dealing of a compact start, `--planner` and the fourteen numbers of `--tuning` are gone. They are last in f1092f3.
Diffusion stays for what makes no grid: under nine machines, models without a lattice, and the workers of one machine.

Workers that do not divide evenly among the machines used to spoil the torus, so that 600 on 98 machines sent three times the frames of 600 on 100. Those few now start empty.
