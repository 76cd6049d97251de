# With every core busy, the limit is memory

**The problem.** An event cost 210 to 240 ns with 32 workers, and 110 in `one_core` alone. [The last entry](inner-loop.md) blamed instructions, from trials on six cores.

## The roofline

On the 32 virtual cores of the timings, which are threads of a Zen 3 that other tenants share:

| ns, for each thread | alone | 16 busy | 32 busy |
|---|---|---|---|
| An instruction, in a loop with no branch or miss | 0.052 | | 0.089 |
| A cache line that is read from memory, with prefetching | 4.8 | | 11 |
| One that is written, and so is read first | 3.8 | | 24 |
| An event of `one_core`, at `6798991c` | 110 | 134 | 192 |

So the machine moves about 180 GB/s, and each line that goes either way costs a thread 11 ns. Cachegrind, with a last cache of 1 MiB, counted the misses. A line that is written counts twice.

| lines moved for an event | |
|---|---|
| History: 96 bytes of log and 40 of saved cells | 4.2 |
| Pending events | 1.4 |
| Records and cells | 1.1 |
| Roads | 0.5 |
| Tables, timetables, queues and rows | 0.6 |

Those 7.8 lines are 86 ns, and 830 instructions are 74 ns. Over half of the traffic was history, which is hardly ever read.

## Each change by itself

`one_core` on a jammed city of 65,536 intersections, which is one worker's share of the main job. Each figure is the time with the change over the time before it.
On five cores, the versions shared each core of a busy Zen 5. On 32, each version ran as 32 copies, twice, in turn with the others. The other tenants move such a run by up to a tenth.

| kept, each on top of the last | five cores | 32 cores |
|---|---|---|
| An ordinary crossing is compiled apart, with the rare rules left out: about 60 instructions fewer | 0.97 | |
| An index is checked once, and an empty list is not prefetched | 1.00 | 1.01, 1.00, with the row above |
| A grid's roads and cells are found with no table | 0.99 | 1.05, 1.02 |
| A window with no ties is placed without a branch, and windows are padded | 1.00 | 0.97, 0.98 |
| Credits are taken in line, and events that read queues prefetch them | 0.98 | 0.95, 0.98 |
| The next tile's events and tables are prefetched 20 lines at a time, and the log with `prefetchnta`, since replaced | 0.97 | 1.01, 0.99 |
| Deliveries prefetch their tiles | 0.98 | 1.00, 1.01 |
| **Full chunks of a long history are copied out with non-temporal stores** | 1.04 | 0.99, 0.87 |
| Events that are sent into the next window are prefetched for | 0.99 | 0.99, 1.00 |
| **A street's two approaches share a cache line, and so do its four cells** | 1.03 | 0.94, 0.90 |

The first seven rows gave a tenth on five cores, and 0 to 7% on 32. The two in bold cost time on five cores, and the first had been dropped for that. They are kept because a busy machine is the usual case.

To cancel the other tenants, the versions were then stopped and continued in turn, every quarter of a second. That hour was a quiet one.

| processor time for an event, ns | 8 copies | 32 copies |
|---|---|---|
| `6798991c` | 112.9 | 154.9 |
| All the rows above | 109.5 | 142.1 |
| **And each event that runs prefetches for one of the next window**, which is kept | 108.9 | 136.1 |
| Instead, the next tile is prefetched all at once, as its visit begins | 110.7 | 140.6 |
| Instead, chunks have 512 entries | 109.3 | 141.4 |
| Instead, three windows are prefetched for | 112.4 | 141.9 |

Dense PHOLD takes 0.91 of its time in `one_core`. Its worst instruction was a prefetch past an empty list, whose address is not mapped, so that each event walked the page tables.
Three changes were not timed by themselves: queues are measured less often, a frame is allocated once on each side, and imported departures are prefetched. `_int_malloc` went from 2.2% of the main job's profile to 1.3%.

| tried and dropped | five cores | 32 cores |
|---|---|---|
| No hash as an event runs, for its cost only | 0.98 | 1.01, 0.99 |
| The hashes' constants are read from memory: 15 instructions fewer | 1.01 | 1.01, 1.02 |
| `x86-64-v3` | 0.98 | 1.00, 0.99 |
| With that, windows of 44 events | 1.00 | 1.03, 1.04 |
| Filing in two passes, so that only due events are looked up | 1.04 | |
| Later events are carried to their list in bulk | 0.99 | 1.01, 1.00 |
| No fence after the non-temporal stores | 1.00 | 0.99, 1.03 |
| Chunks of 64 entries | 1.08 | |
| Four times the room for a visit | 0.99 | 0.98, 1.00 |
| With that, tiles of 512 LPs, which are too few for 600 workers | 1.03 | 0.96, 0.95 |
| PHOLD chooses its target without a branch; the ladder has nearer rungs | 1.00; 1.00 | |

## What is left

The main job on 32 cores, before the last change that was kept:

| | share of the samples |
|---|---|
| The batch's loop, of which a third is waiting for an LP's first lines | 31% |
| Filing, sorting and the rest of a visit | 14% |
| Moving and delivering pending events, with all of `memmove` | 11% |
| Prefetching | 6% |
| Copying history out | 5% |
| The handler's other paths | 8% |
| Undoing | 3% |
| All else: cuts, rows, agents, `malloc` and the system | 22% |

By the same count about five lines still move for each event, which is 55 ns, beside 74 for the instructions and about 20 for two wrong branches. A worker takes 175 to 210.

- Those first lines have been prefetched, and it is not known why the loop still waits for them. Prefetching twice, or further ahead, gained nothing.
- A longer step moves fewer lines. One run with `--step 18000` undid 1.9% in place of 0.8%, and took 484 core-seconds after one of 524. That is within the noise, so the rule was not changed.
- An entry of the log could lose 16 of its 96 bytes.
- Only the plain synthetic city is laid out as a grid. A study's city is not, since a project may add roads to it.

The other [misses](../docs/evidence/performance.md#one-machine):

- **Eight cores** have bandwidth to spare, so these changes give 3% there. Executing takes 139 ns an event, and is 85% of the core-seconds. The rest of the prototype's gain is in its 570 instructions, against 830.
- **Dense PHOLD** spends 32% in the batch's loop, 20% in filing, sorting and visits, 16% in moving events down the ladder, about 9% in spinning for a neighbour, and 5% in undoing. The ring was still not built.
- **Chicago Regional** lasts 1.5 s, of which 0.5 s is outside the simulation, and its workers wait for longer than they execute. Its routes lie in a mapped file, and reading them takes 5%.
  Its handler was found not to be inlined, and forcing that gained nothing that shows.
- **The memory of smaller runs** was not profiled, nor were 192 workers with no locality.
