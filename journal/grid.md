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
| Starting from a grid with equal shares, so that most of a machine's tiles go to one other | 11.82, 10.74, 10.70 |
| The same, with the first plan made however idle the machines are | 11.66, 10.95, 10.94 |
| Starting from the torus, with large batches sent directly | 11.97, 11.99, 12.23 |
| Starting from the torus, with all batches by two hops | 11.46, 11.27, 12.20 |

The runs that sorted once took 10.7 to 10.95 s. Those that sorted again, for a predicted gain of 9 to 13%, took 11.3 s or more. And in a city with one narrow spot, a night of
6.1 s became 6.7 s, because of a new grid that gained nothing. Both had one cause: we charged 0.14 s for a new grid besides its bytes, and it costs about 0.4 s, in new
connections, fresh pages and a run that must regain its pace. It is now charged that. The variants are in b731e2d, behind `--trial`.

## Where to start

From that table we concluded that a run should start from a grid with equal shares. But every run from the torus had happened to sort twice, so the table compared two things at once.
With the true cost charged, we measured again on one cluster of 100, at `c8ec300`:

| night time, s | from an equal grid | **from the torus** | no balancer |
|---|---|---|---|
| Calm, first series, on fresh agents | 7.82, 7.28, 7.26, 7.29, 7.34 | | 7.99, 7.43, 7.76, 7.67, 7.12 |
| Calm, second series | 7.15, 7.12, 7.89, 7.86, 7.21 | 8.37, 7.20, 7.28, 7.18, 7.60 | 7.93, 8.74, 7.64, 6.80, 7.38 |
| Ten slow machines | 9.96, 8.68, 8.62 | 8.21, 8.74, 9.39 | 12.51, 11.54, 10.67 |
| One narrow spot, where nothing moved | 4.42, 4.42, 4.15, 4.70 | 4.09, 4.03, 3.88, 4.20 | 4.30, 4.13, 4.08, 4.31 |

The equal grid makes the first move cheaper, but until that move it sends 8% more frames than the torus, and so it lost 5% wherever nothing moved. We suspect its few strips of one tile,
and did not prove it. Elsewhere the two starts are level within the noise. From the torus a run that needs no balancing is exactly the run without a balancer, so we chose that, and
removed the other start.

## What it gains, and why not more

[The evidence](earlier-timings.md#what-balancing-gains) has every run. With ten slow machines it gains 1.3x. On a calm night it gains 1.05x by medians, which is within the noise of five runs, and
the aim was 1.1x. The path shows why. A new grid takes about 0.6 s off the waiting for cores, and puts back 0.3 s of moving and waiting for GVT; and the first 1.5 s pass before it. The busiest machine of a quarter hour
falls only from 1.74 times the mean to 1.54, since most of the unevenness comes and goes. The trial that gained 1.11x paid for neither the learning nor the move.

Remembering capacities from one run to the next would save both. We have not done it, since a night's clock is meant to start cold.

We guessed that walls would follow a narrow spot, and they do not. Road capacity caps the traffic in it, so its machines are busy for only half the time, and its path is a chain of corrections.
When we let plans go ahead regardless, the night was 10% longer. Machines that turn slow in mid-run gain only 1.05x. By then 4 s are left, and noticing and moving take much of that.

## Deciding earlier, and doubting more

The first 0.35 s of a night foretell each machine's later load with a correlation of 0.75, and the first 1.5 s with 0.82. So we tried to sort sooner, in [a series of 48 nights](night-time.md#how-we-measured).

| planner | against no balancer, s, with a standard error of 0.24 |
|---|---|
| **As it was** | **-0.84** |
| With a smaller estimate of its errors and a lower bar for the first plan | -0.40 |
| The same, judging by a power of 20 and not 10, which is nearer the slowest machine | -0.72 |

Those nights also showed that a new grid overshoots. Only about 0.7 of a machine's early difference lasts, so the fast machines end up the busiest. Drawing all capacities towards the mean by a quarter
changed the time by -0.10 ± 0.48 s, and by 0.45 it lost a second, because the plan then came late or never. We kept the quarter for a while, in place of the 5% that is taken off every gain (`23c17bc`). But on 25 machines it then sorted
for no gain, and a city with jumping spots took 7.40, 7.84 and 7.93 s against 7.42, 7.38 and 7.28 s. So we went back.

## Why walls cannot win on a narrow spot

A spot that is narrower than the grid's repeat gives no machine more than one cell, of 256 intersections, and the capacity of their roads caps what can happen there. By our reckoning that is at most a fifth of a machine's load at the main job's peak. So the torus has already done the sharing,
and the path is spread over many machines, none of which has over 0.6 s of it. With `--cell 8` the spot does overload a few machines, and the night takes twice as long. Walls did not mend that either: 11.7 and 14.6 s with the lower bar, against 11.2 and 11.3 s. A grid
gives a whole cell to one worker, and the path showed 5 to 8 s of single workers' work.

## After a loss

A lost machine's tiles go to its four neighbours, which then have a quarter more than their share and can pass nothing on. Bricks could. Allowing new links brought the fullest worker
under 1.2 of the mean, but raised the links of 100 machines from 400 to 448 or 460. We left the quarter, for the balancer to mend with a new grid when that pays. On the cluster, nights with a loss took as long
with the balancer as without. Dealing all the tiles afresh at a recovery may be better than either, and has not been tried.

## What was taken out

Bricks, the first planner of walls, the re-dealing of a compact start, `--planner` and the fourteen numbers of `--tuning` are gone. They are last in f1092f3.
Diffusion stays for what makes no grid: under nine machines, models without a lattice, and the workers of one machine.

Workers that do not divide evenly among the machines used to spoil the torus, so that 600 on 98 machines sent three times the frames of 600 on 100. Those few now start empty.
