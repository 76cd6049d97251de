# How do 600 workers get the plans and the graph?

## The problem

At `ca1633c` a study of the main job's city never finished its first loading on 100 machines. One try restarted it 25 times in 330 s, and another 13 times in 125 s. Nearly every
restart was for a worker that "does not answer, and is hardly running". One machine sent 59 GB and received 11, where the plans are 0.7 GB.

- Each worker found a tile's plans by bisection over whole parts, which it fetched and decoded on its own thread. All began with the same part, and scattered tiles touch nearly every one.
- Each restart threw that away.
- Each worker built the graph and the landmarks in each run: 3.8 + 5.0 s and 304 MiB. On 600 workers that is 5,300 core-seconds a run.

## The options

| | why not |
|---|---|
| The agent fetches whole parts, once for its machine | A part is 18 rows of the city, and a scattered machine has tiles in a quarter of them or more. That is 15 to 70 GB for 100 machines (by arithmetic) |
| Small row groups, and HTTP ranges | It changes every part's bytes and slows the main job, and a range cannot be checked against the part's hash |
| The plans travel as a checkpoint's state | Nothing else could read them, and a tile's plans would be saved again at every cut |
| **Holders pick out the rows** | Chosen |

## The design

- A holder decodes a part once, into a **sheaf**: blocks of 256 packed rows, with an index. It answers each machine with a sheaf of just that machine's LPs.
- A worker tells its agent which LPs the machine has, and which are moving to it. The first read of a table fetches them all. The rows lie in sealed shared memory, are named by the
  hashes of their parts, and outlive the epoch. So a recovery or a move fetches only the LPs that are new to the machine.
- The same memory is a **shelf** for arrays. The first worker to ask for one makes it, and its siblings sleep meanwhile. If it dies, the next takes its place. A label is a hash of the scenario, less the
  overrides that the model says do not matter, so a forgotten key can only cost a miss.
- `Array` has one line of `unsafe`. The safe way checks the alignment and divides the length at every read of a search. Its cost was not measured.
- A worker whose input is being fetched, or that is making an array, counts as making headway. One whose core the host has withheld for half of a vigil is let off four times in a row, which takes about as long as a recovery.
  At first it was left to the worker timeout, but then a host that let it answer just in time could have held a run back for good.
  The counter of stolen time would not show that, since it moves only when the core comes back. So the test is that the core's other counters stood still.

With 1/40 of the city, two iterations and a tenth of the tiles moving at each rebalance, the study has the digest that it had before.

## The question for a cluster

One machine cannot show whether 100 agents that all ask each holder at once, through real TLS and tunnels on two cores, start a run without a false alarm. Nor can it show what a lost
machine costs while its parts are inputs. Ten machines with a tenth of the city have the same work for each, and come first.

## What was measured

All with a debug build at `opt-level = 2`, one run each. On one machine, with 1/40 of the city, 500,000 trips and one iteration, each with the same digest and no recovery:

| agents | workers | fetched in all, MB |
|---|---|---|
| 5 | 5 | 22.4 |
| 5 | 50 | 21.7 |
| 50 | 100 | 45.0 |

What grows with the machines is the delays, which each needs whole.

On machines of two cores with six workers each, and no recovery in either:

| seconds | first plans | loading | replanning | admission |
|---|---|---|---|---|
| 10 machines, a tenth of the city | 2.5 | 22 | 48 | 59 |
| 100 machines, the whole city | 8.4 | 73 | 76 | stopped |

A machine had fetched 17 MB by the end of the whole city's first loading, moves included. That loading waited for GVT for 55 s of its 73, with its machines nine tenths idle. Its tiles were ranges of LPs.

## What is left

- **A run's start is serial on each machine.** By `perf` on one, the first replanning's spent 9 s on the links' times, on one core, and then 6 s on the landmarks. It then waited 9 s for slower machines. The landmarks
  now take buckets in place of a heap, and in a release build that start is 14 s. Siblings could make different arrays at once, and a machine that comes back could fetch them from a peer.
- **A move costs more than in a plain run,** since the tile's plans must follow. With a balancer that moved 43 million LPs, one loading took 91 s, and with none 38. It now moves 2 to 5 million.
- **Shared memory has small pages,** where a worker's heap has huge ones. What that costs a search was not measured. `MADV_COLLAPSE` would show it.
- **An admission has no checkpoint inside it,** so a recovery starts its desks again. With 8 desks it took 193 s, and could never have ended with a loss every minute.

The three tests of a cluster in `cli/tests/cluster/studies.rs` were each seen to fail: with holders that send whole parts, with a new shelf for each epoch, and with a `cancel` that asks no cluster.
