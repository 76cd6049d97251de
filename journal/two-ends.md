# Before the first event, and after the last

**The problem.** The main job spent 0.3 s before its first event, and over 1 s between its last event and the client's last row. The
aim is 0.6 s for both. On a small network the same costs, and too many workers, could make a run five times slower than `--sequential`.

## Where the time went

A summary's `statistics` now have the time of the plan, of the first and last events, and of each step of the last 16 checkpoints.
`benchmarks/cluster/night.py` prints them. This is a quarter of the city on 25 two-core machines, before any of the changes below.

| | s |
|---|---|
| From the client to the cluster, and back at the end | 0.04 |
| Claiming the epoch, enrolling and placing the tiles | 0.05 |
| Starting the workers, and generating the city | 0.17 |
| The closing cut | 0.03 |
| **Exchanging and merging its rows** | **0.40** |
| Keeping the pieces, keeping the manifest, and publishing | 0.09, 0.02, 0.01 |
| **The client's copying** | **0.19** |

In mid-run the merge took up to 0.66 s. We had expected 0.2 s, from one core's speed. But a maker shares two cores with six workers,
and a checkpoint waits for its slowest maker, which may be on a machine of half the speed.

## What changed

- **Parts go to the machines that answered the cut first.** The last quarter make none. The order of the answers costs nothing to
  learn, and reflects speed, load and other tenants alike. Those are also the machines that the run itself waits for.
- **A part has at most 4,194,304 values**, so `trips` has parts of half the size, and blocks of half the size to match. Parts of a
  quarter would need either twice as many blocks again for the coordinator to sort, or a merge of each machine's rows first. We reckoned
  the gain at 50 ms, and built neither.
- **One checkpoint is aimed to end just before the run does.** The end is foreseen from the last 80 ms of GVT. A checkpoint that would
  still be under way then is held back, since the closing cut would wait for it. One that would just fit is brought forward, so that
  few rows are left. Letting two checkpoints overlap would remove the wait without a forecast, but the second needs the first one's tails.
- **The client fetches each part as soon as any agent has it** (`client/src/early_parts.rs`). It waits as a synced, hidden draft, and
  publication only renames it. The request that waits for news also opens a connection to every agent at the start.
- **The model's geometry is built while the epoch is claimed.**

Generating the city takes about 7 core-seconds, which belong to the model and are inside the clock by the job's rules.

The agents' listeners already had a backlog of 4,096, and their links to each other are opened when they start. So the only connections
outside the workers that were opened on first use were the client's. Those cannot hold up GVT, and so do not explain the stalls of one second.

## Small runs

Agents used to hash their whole program, 176 MB with its line tables, to know their build. They now take the linker's hash from it.

The larger cost was a worker for every core. These are seconds from start to exit with `--no-report`, the median of three, on 30 cores of
a shared host.

| | LPs | events | `--sequential` | 1 worker | 2 | 3 | 4 | 6 | 8 | 16 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Lima | 2,232 | 0.7M | 0.27 | 0.37 | 0.41 | 0.41 | 0.58 | 0.39 | 0.40 | 0.43 | 0.68 |
| Berlin | 11,566 | 2.0M | 0.83 | 1.37 | 0.99 | 0.93 | 0.81 | 0.88 | 1.02 | 0.95 | 1.07 |
| Anaheim | 416 | 3.3M | 0.82 | 0.78 | 0.94 | 0.76 | 0.84 | 0.62 | 0.60 | 0.53 | 0.67 |
| Chicago | 933 | 12.6M | 4.14 | 3.19 | 2.09 | 1.77 | 1.63 | 1.29 | 1.48 | 0.97 | 1.24 |

Our first rule was a worker for every 256 LPs, and it had the order almost backwards: Berlin got 30 workers and was 0.38 s slower than
`--sequential`, while Chicago got three. The best number follows the events. So a model may now say how many it expects, and
gets a worker for every 250,000. Imported traffic reckons 30 for a trip, which gives these networks 3, 3, 12 and 30 workers. The
rule by LPs remains for models that do not say.
