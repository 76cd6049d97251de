# The cost of an event

## The problem
A study is hundreds of nights, so core-seconds matter. At 49da2ab the main job took about 1,000 of them, or 400 ns for each
committed event. The aim was 0.55 of that, which needed the workers' own time to be halved. **It was not reached.** The
kernel's own cost fell by about a sixth, and this entry says where the rest is.

## How it was measured
There were no hardware counters. Three instruments were used, all on the driver `one_core` unless a table says otherwise.

- **Versions at once on one core** of a shared Xeon, in CPU nanoseconds an event. Ratios along a row repeat to about 3%.
- **Instructions**, counted exactly by `valgrind --tool=cachegrind`, on 16,384 intersections.
- **Thirty-two copies at once** on a quiet EPYC of 32 virtual cores. This is how the main job runs, and it is the one to believe.

Every version gave the same event digest.

## What was tried, in order
Each row includes those above it. Times are relative to 49da2ab's kernel, run beside it. The first five rows are 65,536
intersections for an hour, and were landed together as b460ef5.

| | instructions an event | traffic | PHOLD, dense | PHOLD, sparse |
|---|---|---|---|---|
| before | 1,188 | 1 (157 ns) | 1 (77 ns) | 1 (82 ns) |
| 1. one log for the worker, slots, buckets | | 0.91 | 0.89 | 0.94 |
| 2. the handler inlined, and sends copied by words | 1,102 | 0.91 | 0.92 | 1.08 |
| 3. sends dispatched in batches, an inbox, one fingerprint | 1,128 | 0.91 | 0.92 | 1.03 |
| 4. one record for an LP, aligned cells, fewer look-ups | 969 | 0.89 | 0.88 | 1.08 |
| 5. prefetching three tiles ahead | 1,017 | 0.87 | 0.89 | 0.90 |
| 6. short lists in buckets (52e0711), and the last two changes below; a longer morning | about 1,000 | 0.85 | 0.88 | 0.88 |

1. **One log.** Each tile had three growing queues of history, which were shrunk and grew again. Now a worker appends to
   chunks of 256 entries, and uses a dropped chunk again at once. A tile's history is found through its LPs' chains, for a
   cut or a move. **Slots:** a pending event is written once, and only a key of 12 bytes is scanned. **Buckets:** due events
   are found through 4,096 bits, and not sorted.
2. Copying by words was meant to cure a stall on reading what `send` had just written. It did not, and was dropped.
3. **Batches** cured it: what handlers send is left alone until it might be the next event. The time moved elsewhere, as
   [it had before](cache-misses.md). Batches stay because the loop that is left is short enough to tune.
5. **`Prefetcher`** lists the lines that the next three tiles need, and a few are fetched between one event and the next.
6. Events that shared a bucket went to a heap. At steps of 32 s that was 13% of the time, and made the new kernel no faster
   than the old (160 ns against 158). With short sorted lists it is 131 ns.

## With every core busy
65,536 intersections in each copy, steps of 20 s, nanoseconds an event, one run each.

| | 32 copies | one copy |
|---|---|---|
| the old kernel | 342, 296 | 177 |
| four lines prefetched for each event | 277 | 153 |
| **as many as the visit needs, and no whole-tile prefetch for a quiet tile** | **266** | |
| that, with full chunks written by non-temporal stores | 254 | 152 |
| the same, with eight lines for each event; into the second-level cache | 256; 251 | |
| the same, with no whole-tile prefetch at all | 275 | |
| the same, with all lines asked for at once | 315 | |

**Non-temporal stores were left out.** They gain 4% here, lost 6% in one run on the Xeon, and need inline assembly.
**Fat LTO with one codegen unit was left out** too: 2.5% fewer instructions and 1.5% less time do not pay for the slower build.

## The main job
On the EPYC, one run each, with the pinned digests. 52e0711 also has the new tiles and the relay. The bare loop took 34.6 s.

| | seconds | core-seconds | in workers | committed / executed |
|---|---|---|---|---|
| 49da2ab | 38.8 | 1,026 | 930 | 0.950 |
| 52e0711 | 33.8 | 948 | 845 | 0.960 |
| with steps of 16 s, and under `perf` | 38.2 | 1,054 | 957 | 0.982 |
| with steps of 8 s | 43.3 | 1,195 | 1,089 | 0.998 |

Workers now keep the memory that they free, up to a part of their budget. Clearing pages is 0.4% of that profile.

In the end, with all the other changes of the time, the two builds ran alternately. Each cell is seconds (core-seconds).

| | 49da2ab | c005707 |
|---|---|---|
| the main job, twice | 39.2 (1,038), 38.6 (1,026) | 33.7 (938), 32.7 (915) |
| `phold-dense` on 16 cores, once | 3.4 (48) | 3.8 (49) |
| `phold-sparse` on 16 cores, once | 4.5 (58) | 3.8 (52) |

So the main job costs **0.90** of what it did, against an aim of 0.55. Dense PHOLD was slower in its one run, though the kernel alone
is faster on it. It also saved five checkpoints in place of two, and sent a quarter more frames. The cause was not traced.

## Wrong guesses
- **That the loop only waits for memory.** A city of 1,024 intersections, which fits in the cache, still took 122 ns an event
  against 142. An event is about a thousand instructions, twice what we would have said, and no line of code has 3% of them.
- **That shorter steps are cheaper.** On one quiet core, steps of 8, 16, 32 and 64 s took 116, 121, 154 and 255 ns an event,
  because an undone event's history is cold. With every core busy the order is reversed, as the last table shows: each visit
  fetches its tile again. The step's controller was right.
- **That zeroing pages is a sixth of the cost everywhere.** It depends on the machine, and follows peak memory as much as
  what is freed.

## What is left
Of a thousand instructions, about 340 are the traffic handler with its `Context`, 200 the kernel's loop around it, 130
dispatch and the keys, and 110 prefetching. A visit moves some 700 cache lines, by our count, and a third of them are history.
Halving that needs a different bargain, such as events of 32 bytes, which would change the digests, or several steps in one
visit to a block of neighbouring tiles, which was not tried.

## Wrong work no longer multiplies
A wrong event sends more wrong events, as fast as anti-messages chase them. With a step or a lead fixed too wide, a run all but
stopped. Handling anti-messages first cannot cure that, since the wrong events are on other workers by then. So when the pace is
fixed, a worker finds its own reach past GVT: it starts at one typical delay, is halved when over half of a round's work is
undone, and grows while under a quarter is (`protocol/src/worker/throttle.rs`).

PHOLD with 1,024 LPs of 4 events, nine in ten sent to any LP, a lookahead of 1 and a mean delay of 1,000, on four workers. These
are committed events a second over 6 s, and the share of executed events that committed, one run each.

| | before | with the throttle |
|---|---|---|
| nothing fixed, where the throttle is off | 2.0M, 86% | 2.1M, 85% |
| `--step 5000` | 44k, 0.7% | 279k, 76% |
| `--step 20000` | 3k, 0.0% | 305k, 75% |
| `--step 200000` | 3k, 0.0% | 299k, 75% |
| `--lead 50` | 8k, 0.1% | 273k, 76% |

A bad setting is still seven times slower than none.

## Keeping to the budget in a burst
The main job's city at 200,000 intersections, with 1.5 million trips that leave in ten minutes, on six workers of 128 MiB. The
limit that we promise is 160. One run each, all with the same digests; the last two are test builds, whose program is larger.

| | the largest worker's peak, MiB |
|---|---|
| before | 200 |
| one log in chunks, with no doubling | 162, 160 |
| and a cut sent without a second copy | 163 |
| and slots that grow by a quarter, and free pages given back while over budget | 155 |

We blamed the cut's copies, wrongly. The heap was 130 MiB while the footprint was about 85, and we take most of the difference to be
gaps that growing lists left behind. With those given back, the worker stays under 128 MiB between its peaks. With 2.2 million trips the peak was 158.
The margin is thin,
and nothing stops a worker that does pass the limit before the planner next measures it.
