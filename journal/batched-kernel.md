# Sorted batches, larger tiles, and colours

**The problem.** On 8 cores an event of the main job cost 329 ns, and [tuning](event-cost.md) had given only a tenth. A throwaway prototype with another
design took 98 ns there, and about 160 on 32 busy cores. It was full of `unsafe`, and had no migration, budgets, large calls, audit or metering.

## What the prototype showed

Each is its time with the change, over its time without, from versions that shared each core.

| change | time | |
|---|---|---|
| No history at all, with wrong output | 0.89 | So running without history where that is safe cannot gain much |
| Copying an LP whole at its first event of a visit | 1.24 | |
| One colour in place of two | 1.14 | 1.9% undone, against 0.17% |
| Tiles of 64, 256, 512 and 2,048 LPs, against 1,024 | 1.25, 1.06, 1.00, 1.03 | |
| The standard sort in place of counting greater keys | 1.10 | |
| No prefetching | 1.61 | |
| A second hash, at every send | 1.05 | |
| No bounds checks | 0.99 | |
| Each LP's exits and cells begin a cache line | 0.89 | |

## Where the product differs, and why

- **A ladder of five plain lists, not a ring of 32 buckets of pooled chunks.** The step changes every 40 ms, and a ring would have to be dealt again each time.
  A ring also costs 32 KiB a tile, which is half of a 16 MiB worker with 256 small tiles. The ladder's limits are only hints. The ring was not built, so this is reasoned and not measured.
  The lists' growth is what keeps `_int_malloc` at 3 to 5% of the profile, so a pool may yet pay.
- **No table of every LP's place.** It is 8 MB in each worker for the main job. A tile has a small paged table of its own, and filing looks each event up there.
- **Events keep their 64-bit send time**, so any delay is allowed, and frames have the same bytes as before.
- **Both hashes stay**, so the audit still catches an event that is lost or doubled inside a worker.
- **The log, `Context` and the large calls are the old ones**, but their budget and clock are looked at once a batch. `Context::state` is a public reference, so safe Rust must build a context for each event.
- **Tiles have 256 LPs**, since 600 workers must share them.
- **Colours are a hint of the model's.** Only the synthetic city gives them. Imported networks keep their tiles of up to 64 LPs, in one colour.

## Each change by itself

`one_core` on a city of 65,536 intersections with strong hot spots, 600,000 trips in two hours. The versions shared each core, on a machine that was busy compiling. The figure is processor time
for an event in ns, with building and cuts, on each of the cores. Compare only within a row.

| | before | after |
|---|---|---|
| Ladder, batches, colours and tiles of 256, against the old kernel at its best step | 192, 196, 211, 219 | 157, 160, 180, 188 |
| Tiles of 512 in place of 256 | 157, 160, 180, 188 | 156, 161, 184, 191 |
| Tiles of 1,024 in place of 256 | 157, 160, 180, 188 | 172, 177, 195, 205 |
| Exits and cells on cache lines, and the last exit's cell prefetched | 169, 184 | 152, 169 |

Two loads had taken a quarter of the inner loop: an exit, and its cell, where an intersection with three exits had shifted them over a line.
Three more changes went in together, and were not timed apart: prefetching the timetable, remembering the earliest tile's time, and `push` for `extend_from_slice`.
The last had become a call that clones field by field, since a derived `Clone` of a generic type is not known to be a copy.

## The step

The controller allowed 5% of events to be undone whenever frames were many, which on 32 workers they always are. That threw the gain away. The main job on 32 cores, one run each, on a host that was noisy:

| step | undone | seconds | core-seconds |
|---|---|---|---|
| The old rule, three runs | 5.3 to 5.9% | 58.7, 37.9, 31.6 | 906, 769, 703 |
| The old rule, `--balancer none` | 4.9% | 24.8 | 661 |
| The old rule, `--lead 3` | 5.7% | 43.8 | 828 |
| 8 s | 0.3% | 31.9 | 741 |
| 12 s | 0.6% | 24.3 | 646 |
| `ca1633c`, in turn with these | 5.3 to 5.5% | 45.2, 39.6, 32.0 | 1,036, 919, 817 |

Lowering only the least waste, from 2% to 0.5%, was the wrong guess: those "old rule" runs had it, and the term for frames outweighed it. A step with many events may now waste only
about as many as a longer one would save. Steps with few, as on a large cluster, keep the old rule.
The main job then undid 0.8%, and took 0.72 of the time of `ca1633c`: 24.5, 24.9 and 24.3 s against 40.0, 33.8 and 33.9, and 675, 671 and 651 core-seconds against 1,017, 894 and 874.
On four cores of a busy machine, in two runs each, its core-seconds over those of `ca1633c` were 0.73 for a jammed city and 0.87 for Chicago Sketch. For PHOLD they were 0.75 when dense, 0.68 with no locality, 0.75 with no lookahead and 0.57 when sparse.

## What is left

Under the old rule on 32 cores, the profile had 27% in the batch's loop with the handler, 9% in filing, 4% in prefetching, 3% in sorting, 7% in `malloc` and `memmove`, and about 10% in undoing and looking back for cuts.
The prototype's other gains were not built: a fixed stride for cells and roads (0.93), and cuts that use their buffers again (0.6 core-seconds each, against about 3). Rows, agents and frames are as they were.

Dense PHOLD gains nothing from the kernel alone at a step of a tenth of its mean delay: 106 and 122 ns against 111 and 122 in `one_core`, where the prototype took 58 against 106. Spreading and carrying events
take 30% of its profile, since each is moved down the ladder several times. That is the case for the ring. Its whole runs gain by the shorter step. Sparse PHOLD takes 140 and 152 ns against 175 and 192.
