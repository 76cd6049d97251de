# Placement and the planner

## The problem

The main job's load gathers in a few moving places, and the machines of a cluster differ by 2.3x in speed. The busiest carries
1.7x the mean committed time, and that is what a balancer can win. But two machines whose tiles touch swap a packet at every
step, at about 100 us for each end, some 1,400 times a night. So each machine needs a share in proportion to its capacity
**without new neighbours**, within the first second of a night that takes under ten.

## The earlier planners

They took the worker as their unit, and none beat a fixed torus on the cluster.

| planner | what it did | what became of it | last at |
|---|---|---|---|
| `recut` | Cut a wrapped map into cells of equal load | Every cut moved those after it: five times the moves of `shift`, and no faster | b2cdbda |
| `shift` | Handed hot tiles to any worker, and paid for new neighbours | 1.34x with slowed cores on one machine, but 25% slower than no balancer on the cluster, where paper had promised 15 to 25% faster | 5d58133 |
| `auto` | Dealt the torus afresh without slow machines | Stalled for 0.6 to 0.9 s each time, and tied with no balancer ([slow-machines](slow-machines.md)) | 5d58133 |

This page as of 5d58133 has all their figures. Two lessons were kept: small overloads are not worth chasing, and a model on paper
that has no latency flatters a balancer.

## Placement: a torus of machines

The machines form a ring, which is rolled along each band of the map, and each band starts further round. That suits any number
of machines, and gives each a piece of every hot spot. On the main job a cell is 2 by 2 tiles.

With cells stacked squarely a machine has four neighbours, but **no tile can then move**: any tile that goes east touches the
machine to the north, which is new to its taker. With each band offset by half a cell, like bricks, a machine has six neighbours,
which are neighbours of each other in turn, and it can give away three of each cell's four tiles with no new link. So the balancer
starts from bricks, and `--balancer none` from the stacked torus, which is the better fixed placement by 10% on paper.

**Our wrong guess** was that, with one link between two machines, it no longer mattered how many workers a worker talks to. The first
version (9f00c38) dealt a machine's cells round its workers along a Hilbert curve. That gave a worker up to 24 neighbours in the
stacked torus and about 40 in bricks, each with a frame at every step and a clock to wait for. Now each lap of the ring goes to a
machine's next worker, so the workers form a torus too, and have exactly four or six (e91002b).

## Two planners

- **`walls`** cuts the ring into arcs whose demand matches each machine's capacity. A wall's place is the sum of all the shares
  before it, so walls drift by whole cells, most tiles move, and a wide cell meets more neighbours than a narrow one did.
- **`diffusion`** sends the slowest machine's excess by the shortest path to the nearest machine with room, each machine on the way
  passing on as much as it takes, and repeats that until none is over. A tile may go only to a machine that has a tile beside it
  and needs no new link. We chose paths over solving for the flows of least squares, since paths touch only the machines that need
  it, and can go round a link that has no more tiles to offer. We did not build the other.

Both charge each machine a fixed cost for its packets, so a slow machine gets less than its proportion. Both then even out each
machine's workers, and neither spends more on moves than the overload is costing.

### On paper

`cargo run --release -p tidewarp-balance --example cost_model` runs the real policy against a formula that charges for packets,
frames, crossings and moves, but knows nothing of latency. A cell gives seconds, tiles moved, and a machine's neighbours.

| case | fixed compact | fixed scatter | fixed bricks | diffusion | diffusion, cells of 3 | diffusion from scatter | diffusion from compact | walls |
|---|---|---|---|---|---|---|---|---|
| cluster: morning | 14.72 s, 0, 5.2 | 3.76 s, 0, 4.0 | 4.14 s, 0, 6.0 | 4.15 s, 76, 6.0 | 4.81 s, 5816, 6.0 | 3.76 s, 0, 4.0 | 4.95 s, 31700, 7.0 | 4.19 s, 7090, 6.1 |
| cluster: even load | 3.78 s, 0, 5.2 | 3.55 s, 0, 4.0 | 3.95 s, 0, 6.0 | 3.95 s, 0, 6.0 | 3.90 s, 0, 6.0 | 3.55 s, 0, 4.0 | 3.78 s, 0, 5.2 | 3.95 s, 0, 6.0 |
| cluster: even load, very noisy | 3.78 s, 0, 5.2 | 3.55 s, 0, 4.0 | 3.95 s, 0, 6.0 | 4.23 s, 265, 6.0 | 4.26 s, 489, 6.0 | 3.56 s, 16, 4.0 | 3.78 s, 0, 5.2 | 5.46 s, 14157, 7.0 |
| cluster: jumping spot | 41.88 s, 0, 5.2 | 9.56 s, 0, 4.0 | 9.63 s, 0, 6.0 | 8.99 s, 72126, 7.5 | 10.36 s, 84625, 8.2 | 10.54 s, 76210, 11.3 | 10.07 s, 110288, 8.7 | 10.33 s, 197567, 12.5 |
| cluster: morning, a tenth slowed | 16.61 s, 0, 5.2 | 7.26 s, 0, 4.0 | 7.97 s, 0, 6.0 | 5.40 s, 6365, 6.4 | 6.45 s, 13029, 6.1 | 5.35 s, 14907, 4.6 | 6.20 s, 37863, 7.2 | 7.69 s, 98443, 7.9 |
| cluster: morning, speeds 0.43 to 1 | 24.68 s, 0, 5.2 | 8.39 s, 0, 4.0 | 9.15 s, 0, 6.0 | 6.43 s, 6437, 6.0 | 7.00 s, 14908, 6.0 | 7.46 s, 12306, 5.4 | 7.41 s, 37861, 6.5 | 11.61 s, 139410, 9.9 |
| cluster: the same, a tenth slowed | 26.36 s, 0, 5.2 | 14.73 s, 0, 4.0 | 16.33 s, 0, 6.0 | 8.22 s, 14405, 6.2 | 8.09 s, 21602, 6.1 | 8.64 s, 23021, 5.9 | 8.94 s, 44945, 6.8 | 14.54 s, 196656, 8.2 |
| one host: morning | 80.04 s, 0, 1.0 | 34.39 s, 0, 1.0 | 34.26 s, 0, 1.0 | 33.37 s, 198, 1.0 | 33.22 s, 20, 1.0 | 33.31 s, 137, 1.0 | 34.85 s, 3860, 1.0 | 33.37 s, 198, 1.0 |
| one host: even load | 30.18 s, 0, 1.0 | 32.02 s, 0, 1.0 | 31.72 s, 0, 1.0 | 31.72 s, 0, 1.0 | 32.17 s, 0, 1.0 | 32.02 s, 0, 1.0 | 30.18 s, 0, 1.0 | 31.72 s, 0, 1.0 |
| one host: even load, very noisy | 30.18 s, 0, 1.0 | 32.02 s, 0, 1.0 | 31.72 s, 0, 1.0 | 31.72 s, 0, 1.0 | 32.17 s, 0, 1.0 | 32.02 s, 0, 1.0 | 31.86 s, 130, 1.0 | 31.72 s, 0, 1.0 |
| one host: jumping spot | 153.38 s, 0, 1.0 | 52.53 s, 0, 1.0 | 51.90 s, 0, 1.0 | 34.83 s, 458, 1.0 | 34.61 s, 405, 1.0 | 34.98 s, 254, 1.0 | 35.28 s, 1536, 1.0 | 35.90 s, 3747, 1.0 |
| one host: morning, a tenth slowed | 121.38 s, 0, 1.0 | 64.84 s, 0, 1.0 | 66.01 s, 0, 1.0 | 36.35 s, 1831, 1.0 | 36.79 s, 1705, 1.0 | 36.42 s, 1765, 1.0 | 37.90 s, 5380, 1.0 | 36.35 s, 1831, 1.0 |
| one host: morning, speeds 0.43 to 1 | 106.27 s, 0, 1.0 | 53.62 s, 0, 1.0 | 53.08 s, 0, 1.0 | 43.47 s, 3782, 1.0 | 43.48 s, 3065, 1.0 | 43.55 s, 3510, 1.0 | 44.23 s, 7922, 1.0 | 44.28 s, 4412, 1.0 |
| one host: the same, a tenth slowed | 164.62 s, 0, 1.0 | 102.97 s, 0, 1.0 | 101.80 s, 0, 1.0 | 46.55 s, 5673, 1.0 | 47.11 s, 5079, 1.0 | 46.71 s, 5271, 1.0 | 47.63 s, 9864, 1.0 | 47.40 s, 6355, 1.0 |

`diffusion` is the default. `walls` stays as a setting. Its ring is one cell deep; a torus of separate rows, whose walls would drift
less, was not built. A plan takes 2.3 ms for 31,684 tiles and 600 workers, 6.4 ms for 10,000 workers, and 27 ms for 312,481 tiles.

Letting a tile go to a machine that has no tile beside it followed the jumping spot far better (6.3 s against 9.0, though frames
were not yet charged for). We gave that up to keep workers' neighbours few.

### On 100 machines

These are single runs of **the first version**, with its many neighbours, on two clusters of two-core machines with 600 workers.

| | noisy cluster, s | quiet cluster, s | frames | bytes between workers |
|---|---|---|---|---|
| Bare loop | 9.3 | 5.8 to 6.0 | | |
| Fixed, cells of 2 by 2 | 18.7, 19.7 | 9.2; 9.7 and 10.5 with checkpoints every 5 s | 7M | 8.0 GB |
| Fixed, cells of 3 by 3 | 17.3 | 8.5 | 6M | 5.5 GB |
| Diffusion from bricks | 24.0 | 12.8 with checkpoints every 5 s | 13M | 10.5 to 10.9 GB |
| Diffusion from the stacked torus | unfinished at 25 | | | |

**The balancer lost, where paper had promised 1.3x.** On the noisy cluster it brought the busiest machine's committed time over the
whole night from 1.65 to 1.14 times the mean. But cores were only about 35% busy, the run was waiting for its neighbours' clocks, and
the frames nearly doubled. Two changes followed in e91002b: the torus of workers, and a rule that tiles change machine only while
some overloaded machine is idle for under a tenth of its time. [earlier-timings](earlier-timings.md) has whatever has been
measured on a cluster since. Cells of 3 by 3 won on both clusters and lose on paper, so they deserve another trial.

### With real processes on three cores

Three agents had a core and three workers each, on a shared host, at e91002b. The city was even, with 100,000 intersections.

| | `diffusion`, s | fixed, s | `walls`, s |
|---|---|---|---|
| Calm | 5.2, 4.8, and nothing moved | 6.4, 5.4 | |
| Four busy loops on one core, from 1 s | 8.0, 8.2 | 11.0, 11.1 | 8.8 |

[load-metric](load-metric.md) tells what these runs showed about measuring capacity.
