# What bounds the batched kernel

**The problem.** With [sorted batches](batched-kernel.md) the main job took 0.75 of the core-seconds of `ca1633c`, against a target of 0.6. This entry is about the rest, most of which was not found.

## Where the time went

The main job's scenario with 375,000 intersections and 7.5M trips, on six cores, so that each worker has as much as on 32. It took 202 ns an event.

| | share |
|---|---|
| The batch's loop, with the handler's usual path and both hashes | 29% |
| The handler's other paths, routing among them | 9% |
| Filing and sorting; prefetching | 10%; 7% |
| Moving pending events | 10% |
| Undoing, and looking back for cuts | 4% |
| Clearing pages, and `malloc` | 5% |
| Encoding cuts, and packing rows | 3% |
| Agents and the client | 13% |

## The limit seems to be instructions

The first guess was memory, and three trials spoke against it. A city that fits the cache and one of 65,536 intersections, sharing one core, took about the same time an event.
Four cores that streamed through memory slowed the kernel by 6 to 9%. Six cores can read and write 98 GB/s, and by counting lines the whole job needs about 35. None of those was tried with 32 workers.

Callgrind counts about 700 instructions an event in the usual path: 461 in the loop with the handler, of which about 80 are the two hashes, 91 in filing, 48 in prefetching, 42 in sorting, and
50 in carrying and counting. On virtual cores that share a real one, even code with no branches takes about 0.15 ns an instruction. So these alone take 105 ns.
Waiting less does not help either: in one run with `--lead 4` on 32 cores, workers waited 92 s in place of 149, executed for 587 s in place of 530, and ended at the same moment.

## Each change by itself

`one_core` on a jammed city of 65,536 intersections, 17M events. The versions shared each of six cores, and each figure is from the medians of their ratios of processor time, with building and cuts.
One program against itself gave 0.985, so a change under 2% is not shown to be any. `FROZEN=1` stops the example's clock, for Callgrind.

| kept, each on top of the last | time, over that without it |
|---|---|
| The loop is a function of its own, the handler reads the event in the log, and pending lists are prefetched ahead of their ends | 0.99 |
| `Context::aside`, with one call left that took the context's address | 1.02 |
| Keys of 16 bits in fixed point, and fixed windows: 31 instructions fewer | 0.99 |
| That one call inlined, so that the context stays in registers: 50 instructions fewer | 0.98 |
| A district's plan keeps headings and not whole paths, 6 KB in place of 80; departures and the ends of bins prefetch what they read | 0.97 |
| Cuts read a tile's history as it lies, copy only the queues that change, and sort only the events that may have an anti-message | 0.97 |
| All of them | 0.90 |

On Chicago Regional a fifth of the profile was one load, of the next step of a trip's route. Prefetching it took six workers from 15.2, 13.6 and 13.5 core-seconds to 11.7, 12.9 and 12.3, in turn.

| tried and dropped | time | |
|---|---|---|
| The next tile is prefetched whole, a few lines for each event, in place of each event's own lines | 1.02 to 1.11 | The lines asked for last still missed |
| The same, beside each event's own lines | 0.99 | |
| Each event that runs prefetches for one of the next window | 1.02 | `039e2705` |
| Both hashes in loops of their own | 1.00 | `7d291684` |
| Full chunks of history are copied out with non-temporal stores | 1.01 to 1.02 | `35a73dcf`. No better beside the streaming cores |
| Tiles of 512 and 1,024 LPs, with four times the room for a visit | 1.02, 1.07 | |
| Windows of 32 or 36 events in place of 22 | 0.99, 1.00 | |
| `x86-64-v3`, for the example's own crate | 0.99 | |
| Steps of 10, 18 and 24 s in place of 14 | 1.03, 0.99, 1.02 | |

Rows were tried with a merge sort and a prefetch before each block's gathering, together. In the `speed` example a row of `trips` then took 78 ns to pack in place of 50, and no less to assemble.
Colouring an imported network's tiles by the parity of their numbers gave 10.9 and 12.2 core-seconds on Chicago Regional, against 13.7 and 12.7. That is too few runs to tell, and it was left out.
Agents no longer clear a portion before they read into it, nor copy a whole one to send it. That does not show in the main job's figures. Inlining PHOLD's handler was not timed by itself.

## What is left

On 32 cores all this took the main job only from 0.75 to [0.71 of the core-seconds](../docs/evidence/performance.md#one-machine). Executing is 500 of its 627, or 210 ns an event, where `one_core` takes 110 to 150
on another machine. That gap was [later explained](memory-traffic.md): with every core busy, the limit is memory after all. None of these was built:

- An event is filed 1.55 times, since half of them wait for another visit. Each time its LP is looked up, which a tile and index in the event would spare.
- One hash in place of two would save 40 instructions, but the audit would no longer see an event that is lost inside a worker.
- With five checkpoints in place of 15, cuts still take 19 core-seconds. So about 15 go on taking the rows and closing, and 13 more on packing them. Rows of narrow words would halve those bytes.
- Dense PHOLD spends a quarter of its time moving events down the ladder, which is still the case for a ring.
