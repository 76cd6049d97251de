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
