# A checkpoint every second

**The problem.** A failure costs all the work since the last checkpoint, so the main job wants one about every second, at under a
tenth of its time. But on two cores the same job spent most of its time saving at the old interval of 3 s, and its script needed a
special case. One interval cannot suit both, and a checkpoint had to become cheaper.

## What a checkpoint costs

A profile of a tenth of the city on four workers, with six checkpoints, took 57 core-seconds. Agents had 5.1 of them, and workers
spent 3.2 in cuts. No one thing stood out. The largest were page faults in agents, LZ4, and undoing history on a copy of the LPs.

Rows cost the same however often they are saved. Only the state's cost grows with the number of checkpoints, and the main job's
state is about 670 MB, or 230 MB compressed.

## Only what has changed, or a cheaper whole?

`cargo run --release -p tidewarp-kernel --example changes -- scenarios/tidewater.toml 55 city.intersections=40000 demand.trips=800000`
at `788fc972` saves every tile in each of these ways. On 100 machines, a second is about 55 minutes of the morning. The figures are for one LP in
one cut, from a build with less optimisation than a release, on a busy machine.

| | every 55 minutes: bytes | ns | every 5 minutes: bytes | ns |
|---|---|---|---|---|
| Uncompressed | 334 | | 331 | |
| Whole, with LZ4, as before | 116 | 707 | 112 | 672 |
| **Whole, with zero bytes dropped from each word** | 115 | 189 | 112 | 177 |
| Whole, with both | 94 | 592 | 91 | 570 |
| Only the tiles that have changed | 115 | 173 | 112 | 170 |
| The difference from the last cut, by exclusive or | 134 | 240 | 106 | 205 |
| LZ4, with the last cut as its dictionary | 115 | 1,016 | 86 | 859 |

Every tile changes, even in five minutes. A difference is *larger* than the whole: what does not change is mostly zeros already, and
the vehicles under way are all new, so each of them spoils the bytes of an old one. Saving changes would also need a second copy of the
state in every worker, and a chain of pieces to recover from. So those ways were measured, but not built into the engine.

We had meant to keep LZ4, and only tried Stream VByte because it took five lines. It gives the same size in a quarter of the time
(`kernel/src/compression.rs`). Using both would save 21 bytes, which cost about 170 ns to send and write, for 400 ns. A model whose
state repeats large values will compress less well than it did.

## The rest

- **Rows become a part 8,192 at a time**, so they are gathered, hashed and encoded while they are in the cache. Before, each step
  wrote all the columns to fresh memory.
- **Agents keep freed memory**, and their threads share it (`reuse_large_blocks` in `process/src/lib.rs`).
- **A tile keeps the room for its rows** through a cut, and a cut reads all of a tile's chains of history together.

The first two and the room for rows were measured together, against the build before them and at the same time on the same cores. The
threads that merge and write fell from 3.7 to 3.0 core-seconds, while making ten checkpoints instead of eight. We had hoped for half.
What is left is flat: Parquet's delta encoder, the sort, hashing and copying each have about a tenth. The reading of history was
not measured by itself.

Hashing a piece twice, tidying and the manifest were all suspects, and none shows in the profile. On the cluster the manifest takes
20 to 60 ms of waiting for disks.

## The interval

The interval is 30 times what the mean worker took to copy out its state, but at least a second and at most a minute
(`protocol/src/coordinator/cut_schedule.rs`). The lesser of the last two cuts counts, so that one paused worker cannot put off the
next checkpoint. We thought of using the time from a cut to its publication instead, but most of that is rows and waiting, which a longer
interval would not save.

The mean alone was too hopeful. On 100 unequal machines, still with LZ4, the mean worker took 40 ms and the last machine answered after
130 to 190. Checkpoints came every 1.2 s, and that night took 18.7 s against 16.0 s with one every 5 s (one run each, on a noisy
cluster). So half the slowest machine's time now counts, if it is more than the mean. The same runs showed that aiming a checkpoint
at the end was switched off just where it was needed, since we had allowed it only at the shortest interval. It now applies up to 5 s.

On one machine of 32 cores the main job took 41 s with 16 checkpoints, and a worker spent 1.7 s in cuts and 0.5 s packing rows.

Memory forces a cut too, when a worker's rows fill a third of its room. That was the other half of the script's special case, so a
local run's workers now share half the machine's memory, up to 8 GiB, if that gives each more than the usual 512 MiB.

On two cores, with no options and still with LZ4, it finished with the right digests in 717 core-seconds, 13 checkpoints and 4.0 GB in
the larger worker. Those cores were shared with builds, which lengthened the interval to its limit of a minute. Workers spent a tenth of
their time in cuts and packing rows. Agents had an eighth of the core-seconds, but that includes carrying frames and polls. So saving took
between 10% and 22%, and the aim of 15% is not shown. Most of the agents' share is for rows, which no interval changes.

## Fewer machines, fewer cuts

An interval of 30 times the cost spends the same share of a run on cuts however cheap they become, until it reaches a second. Sending and writing the state cost as much again. That suits 100 machines, but a local run
has two agents on one. By Young's rule the best interval goes with the root of the time between failures, and that time falls with the number of machines. So below 18 machines a run that has not failed multiplies its
interval by the root of 18 over their number, which is three for a local run. The 18 is a guess, chosen to leave large clusters alone. The stretch stops at 4 s, since the main job must save at least every 5.
The price is that a first failure loses up to 4 s of work.

[On five cores](../docs/evidence/performance.md#saving) a checkpoint costs 1.8 core-seconds, 0.7 of wall time in workers and most of the rest in agents. One every second for under 10% would allow 0.5. Reading 670 MB, encrypting 230 MB and
writing that twice need about as much, so it cannot be had without saving less.
