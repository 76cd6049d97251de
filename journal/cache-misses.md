# The inner loop waits for memory

## The problem
The traffic handler does little arithmetic, yet the kernel's one-core driver took 190 to 400 ns an event. `perf
annotate` put most samples on the first load of a cell or a link, and on wide loads of values that had just been
written in narrow pieces. A tile is visited once for each 16 s of the city, and by then it has left the cache.

## How it was measured
The machine was shared and heavily loaded, and one binary's time varied twofold with the core that it landed on. Runs
side by side on different cores gave the wrong order. So all versions ran *at once on the same core*, on three
cores, and the figures are CPU nanoseconds an event for the whole process. Sharing a core inflates them. Compare only
along a row, where the ratios repeat to a few percent.

    cargo run --release -p tidewarp-kernel --example one_core -- scenarios/tidewater.toml 16000 \
        city.intersections=10240 demand.trips=130000 start=07:00 end=09:00 'demand.hotspot=[]' city.rivers=0

That is about one core's share of the main job on a hundred machines. The larger case has 65,536 intersections and
330,000 trips until 07:45. The median core is shown.

| | before | 1. foresee | 2. agenda, logs | 3. inline | (put off sends) |
|---|---|---|---|---|---|
| 10,240 intersections | 377 | 305 | 276 | 260 | 265 |
| 65,536 intersections | 380 | 295 | 271 | 259 | 262 |
| PHOLD, 1,024 LPs of 16 events | 102 | 102 | 100 | 97 | 101 |

| | before | 3. inline | 4. next tile |
|---|---|---|---|
| 10,240 intersections | | 307 | 275 |
| 65,536 intersections | | 279 | 261 |
| PHOLD, 65,536 LPs of 1 event | 137 | 98 | 92 |
| PHOLD, 1,024 LPs of 16 events | 90 | 87 | 83 |

1. **`Model::foresee`.** Before a visit runs, the kernel and the model prefetch what each due event will read, so the
   misses overlap. The same step took two stalls out of the handler: a padded journal entry, and a route written as 4
   bytes and read as 8. In a replay of the handler alone those two were 44 ns down to 38. The sequential engine
   foresees too: eight minutes of the main job's city took 18.4 s instead of 28.2 s.
2. **The agenda** moves keys and not events, and the history's next lines are fetched ahead of the writes.
3. **Inlining** the small functions whose results came back through the stack.
4. **The next tile's** pending events and log ends are fetched while this one runs.

Together they take about 37% off traffic, and between 8% and a third off PHOLD. The prefetch instruction is the one
use of `unsafe` that they need, and steps 1 and 4 are its gain.

## What did not help
- **Putting off sends** to the end of a visit, with fingerprints taken inside `Context::send`, was meant to remove the
  largest remaining stall. The time moved to the next store that missed. Dropped.
- **One codegen unit with fat LTO**, and forcing the handler inline: within 1%.
- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, with a 4 MiB top pad) gave 5%. Not adopted: memory would
  grow in steps of 2 MiB against a hard budget.
- **Steps of 32 s** were 4 to 13% slower than 16 s. Steps of 8 s were level on the small case and 7% slower on the large.
- **No second pass of a sweep** dropped efficiency from 0.977 to 0.910 on the small case, and left stragglers behind the
  GVT that the driver assumes, so its digests were wrong and its times prove nothing.

## What is left
The aim of 35 ns for the handler was missed narrowly: 37 to 40 ns in a replay of a small city on the loaded machine. In
the kernel no line has more than 5% of the samples. An event writes about 190 bytes of pending event, history and
journal, so the next real gain would be to make those smaller.
