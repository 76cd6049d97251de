# Placement and the planner

## The problem

The main job's load gathers in a few moving places. Any placement must share those out, yet keep each worker's neighbours few,
since each neighbour costs a frame at every step. And when a core or a machine turns slow, tiles must follow within a second.

## Placement: a twisted torus

Blocks of tiles dealt round a torus give every worker a piece of every hot spot, and four neighbours. A plain torus needs the
workers to form a rectangle, which 7, 31 or 97 do not. So the workers form a ring, which is rolled along each band of the map,
and each band starts further round. The twist is chosen to put one worker's blocks as far apart as possible. With six workers
a machine the ring is two deep, so that only 1.7 of the four neighbours are on other machines.

Block size, with no balancer, 30 workers, single runs over parts of the morning:

| side in tiles | 06:45 to 08:00 | core-seconds | 06:40 to 08:20 | core-seconds |
|---|---|---|---|---|
| 2 | 9.4 s | 210 | 17.1 s | 394 |
| 3 | | | 14.0 s | 316 |
| 4 | 9.3 s | 187 | | |
| 8 | 10.8 s | 184 | | |

We began with a pattern that repeats 14 times across the map (side 2), and now use 10 (side 3). The 17.1 s was on a host that
was withholding time, so it overstates the gain.

## Two planners

- **`recut`** wraps the map three times each way, and cuts it into columns and cells of equal load. Neighbours stay few, but
  every cut moves the cuts after it.
- **`shift`** hands a few hot tiles from an overloaded worker to one with room. A transfer is charged for the neighbours that it
  adds, at a price taken from the workers' system time. Strays go home when home has room.

Either replaces the whole layout only once the time lost by not doing so has come to the cost of the moves. That is also how
`shift` gets from a compact start to the torus, where neighbours are dear.

### On paper

`cargo run --release -p tidewarp-balance --example cost_model` runs the real policy against a formula that charges for frames,
crossings and moves, but knows nothing of latency or jams. A cell gives seconds, tiles moved, and a worker's neighbours on other
machines. These are from commit 94e371c.

| case | fixed compact | fixed scatter | shift | recut | shift from compact | recut from compact |
|---|---|---|---|---|---|---|
| one host: morning | 88.41 s, 0, 0.6 | 32.17 s, 0, 1.1 | 31.79 s, 230, 1.6 | 32.17 s, 0, 1.1 | 33.64 s, 4364, 6.1 | 35.41 s, 117248, 1.2 |
| one host: even load | 30.23 s, 0, 0.6 | 31.55 s, 0, 1.1 | 31.54 s, 664, 1.5 | 31.55 s, 0, 1.1 | 30.23 s, 0, 0.6 | 30.23 s, 0, 0.6 |
| one host: even load, very noisy | 30.23 s, 0, 0.6 | 31.55 s, 0, 1.1 | 32.26 s, 2836, 2.5 | 31.55 s, 0, 1.1 | 31.96 s, 2604, 0.6 | 30.23 s, 0, 0.6 |
| one host: jumping spot | 162.06 s, 0, 0.6 | 50.97 s, 0, 1.1 | 32.82 s, 3527, 5.1 | 36.11 s, 119208, 1.2 | 33.21 s, 5186, 4.6 | 36.05 s, 120685, 1.2 |
| one host: morning, a tenth slowed | 88.72 s, 0, 0.6 | 52.68 s, 0, 1.1 | 33.58 s, 1830, 2.5 | 36.20 s, 85991, 1.2 | 35.20 s, 5475, 5.8 | 37.32 s, 119481, 1.2 |
| one host: morning, speeds 0.5 to 1 | 97.73 s, 0, 0.6 | 39.23 s, 0, 1.1 | 35.47 s, 1525, 5.7 | 39.23 s, 0, 1.1 | 36.88 s, 4696, 4.4 | 39.10 s, 123457, 1.2 |
| cluster: morning | 27.80 s, 0, 2.4 | 6.86 s, 0, 1.7 | 6.90 s, 168, 1.7 | 6.86 s, 0, 1.7 | 7.23 s, 31758, 1.7 | 10.12 s, 289288, 2.7 |
| cluster: even load | 6.93 s, 0, 2.4 | 6.40 s, 0, 1.7 | 6.40 s, 0, 1.7 | 6.40 s, 0, 1.7 | 6.52 s, 31280, 1.8 | 6.93 s, 0, 2.4 |
| cluster: even load, very noisy | 6.93 s, 0, 2.4 | 6.40 s, 0, 1.7 | 6.40 s, 0, 1.7 | 6.40 s, 0, 1.7 | 6.64 s, 31280, 1.9 | 6.93 s, 0, 2.4 |
| cluster: jumping spot | 82.50 s, 0, 2.4 | 14.67 s, 0, 1.7 | 9.71 s, 54557, 3.1 | 10.61 s, 198576, 2.8 | 9.94 s, 83720, 2.9 | 10.80 s, 201098, 2.9 |
| cluster: morning, a tenth slowed | 27.98 s, 0, 2.4 | 11.06 s, 0, 1.7 | 8.42 s, 11809, 2.3 | 10.08 s, 145567, 2.3 | 8.92 s, 44451, 2.4 | 11.27 s, 237338, 2.7 |
| cluster: morning, speeds 0.5 to 1 | 40.15 s, 0, 2.4 | 12.61 s, 0, 1.7 | 10.79 s, 10676, 2.9 | 13.33 s, 268669, 2.7 | 11.05 s, 39469, 2.8 | 13.80 s, 315099, 2.7 |

Planning took 0.6 ms a round for 31,329 tiles and 30 workers, 4.8 ms for 600 workers, and 22 ms for 312,481 tiles and 2,400.

Also tried on paper, with an earlier version, on the cluster with a tenth slowed (fixed scatter: 11.1 s):

- Recutting with 1, 3, 5 and 8 wraps took 10.4, 10.0, 10.2 and 11.1 s.
- Shifting with free neighbours took 11.4 s, and reached 4.6 remote neighbours. At the true price it took 9.0 s. At twice the
  price it moved nothing. To keep away from that cliff, the price now falls with the square of the overload: with frames of
  400 us, that made 13.7 s into 11.7 s.

### In fact

The peak of the main job, 24 workers, commit de31a84, on a shared machine whose other load rose during the third round (the
last two figures were taken with a load average near 90):

| way | seconds | LPs moved in the first round |
|---|---|---|
| torus, `shift` | 12.9, 13.2, 15.5 | 109,000 |
| torus, fixed | 12.5, 14.0, 14.5 | 0 |
| compact, fixed | 17.1, 20.1, 24.4 | 0 |
| compact, `shift` | 14.8, 15.6, 73.9 | 412,000 |
| compact, `recut` | 16.9, 18.7, 65.1 | 2,175,000 |

An earlier single run with 30 workers on an idle machine agreed: 15.1 s for `shift` and 17.6 s for `recut`, both from compact.
A tile takes over 100 KB to send at the peak, and `recut` moves five times as many. So `shift` is the basis of the default.

`recut` won no case by more than the noise, under the formula or in fact, so it has been removed. It can be found at commit
b2cdbda.

**On equal, idle cores the fixed torus is as good as anything we built.** The balancer earns its place when cores are slowed
(15.4 s against 20.6), when the start is bad, and when a model has no map. On even load compact is better still (8.6 s against
the torus's 10.2, with blocks of one tile), but nothing tells us beforehand that a load will be even.

## What paper missed

- **Jams make chains of corrections.** A fixed torus kept the cores only 35% busy through the peak, with GVT gaining under a
  second a round. Vehicles and credits go to and fro over a border inside a jam, and each correction sat out the worker's
  patience with stragglers. Waiving that for old stragglers cut a jammed small city from 15-19 s to 4.5-7 s; also cutting the
  repair's horizon short took 8.7-9.6 s. [pacing](pacing.md) has what came after.
- **So the hottest tiles may be the worst to move.** Tiles that roll back far more than most are now left alone. In single
  runs that gave 18.2 s against 18.6 with slowed workers, and 15.1 against 15.9 from a compact start. Both are within the
  noise, so this rule rests more on the reason than on the figures.
- **Small overloads are not worth chasing.** With a tolerance of 3% plus noise, the whole main job took 48.9, 42.8 and 42.6 s
  against the fixed torus's 44.8, 41.0 and 40.0. It moved half a million LPs, and the measured imbalance stayed at 1.12. The
  tolerance is now 10% plus noise.
- **On the real cluster, shifting lost.** With 600 workers sharing cores it was about 25% slower than no balancer, where paper
  promised a gain of 15 to 25% on unequal machines: the time there goes on latency, and every new neighbour adds to it. The
  default planner, `auto`, therefore shifts only where workers have cores. See [slow-machines](slow-machines.md).
