# From emitted rows to Parquet parts

**The problem.** The main job emits 131 million rows on 600 workers, and a client must hold them in order. No one core can
merge that many in time, so workers pack their rows into sorted blocks, and every machine turns one range of keys into a
finished file. The aim was 8 million rows a second for a core, over both steps.

## Choices

- **Sort, do not merge.** A part has about 500,000 rows from 600 sources. We pack time, LP and position into one integer and
  sort those, which keeps equal keys in order of emission without a rule for ties. It needs 64 bits almost always, and falls
  back to 128. A 600-way merge was not built, as sorting was only an eighth of the profile.
- **Blocks of 512 rows**, each column as offsets of one width. A block that straddles the end of a range is sent to both
  makers and trimmed, so it must be small against the 800 or so rows that a source gives to a part. They were later
  [halved](part-boundaries.md).
- **Parquet** with delta encoding and zstd at level 1, with no dictionaries, and statistics for `time` alone.
- **The digest** treats the rows' hashes as digits of one number modulo 2^64. The digest of two runs of rows follows from
  their own, so makers hash their parts apart and the result does not depend on where parts begin.

## Measured

`cargo run --release -p tidewarp-rows --example speed`: 600,000 made-up rows from 600 sources, on one core.

| rows like | into blocks | into a part | bytes in a block | bytes in a part |
|---|---|---|---|---|
| `trips`: 10 columns, random values | 44 to 59 ns | 161 to 255 ns | 21.1 | 21.0 |
| `link_stats`: 6 narrow columns | 22 ns | 77 ns | 5.6 | 4.0 |

Those are three runs on 32 cores under a load of 26; under a load of 89 they were half as slow again. In the main
job's mix (40M and 91M rows) that is about 7 million rows a second, a little under the aim, and 18 core-seconds a night.

We expected the Parquet encoder and zstd to be the cost. They were under a fifth of the profile. The largest item is fetching
each column in sorted order, which misses the cache. Merging in slices that fit the cache would be the next step, and has not
been worth taking.

## Damaged files

We thought of sealing each part with a checksum in its footer, so that the Parquet library never sees a damaged file. But
`verify` should name the wrong row in a part that another tool has rewritten, and a seal would only say that the file is not ours.
Pieces are checked by their names' hashes anyway. So the reader takes any file, a batch at a time, and turns a panic in the
library into an error.

## Towards the roofline

With the batched kernel, cuts, rows and agents took 102 of the main job's 637 core-seconds on 32 cores, against an aim of 60. With all of those cores busy, memory is the limit: a thread reads a cold line in 11 ns,
and writes one in 24. The floors below count lines and instructions, and are not measured. The rest is from counters and profiles of `6798991c`, and of the changes below but the last, run alternately.

| core-seconds | what must be done | floor | before | after |
|---|---|---|---|---|
| Cuts | Read 670 MB and write 230 MB, each time | 0.2 each | 26, in 16 | 10.6, in 8 |
| Packing rows | Read 7.5 GB twice, sort 131M keys, write 1.4 GB | 5 | 13.5 | 13.4 |
| Agents' tasks | Sort again; unpack, hash and encode 950M values; zstd; write two copies | 10 | 44 | 22 |
| Agents' transfers | Encrypt, send and decrypt 4 GB, and serve 1.2 GB | 4 | 15 | 8.6 |
| Agents' main threads | Polls, and reading the cuts from workers | | 9 | 6.9 |
| The client | Check and write 1.2 GB | 1 | | 2.6 |

The whole job went from 23.6, 23.6 and 23.3 s to 22.3, 22.0 and 22.4 s, and from 637, 637 and 628 core-seconds to 594, 581 and 596. The agents' rows under *before* are from another sandbox, where they added up to 68 and not 62.

Only the interval was timed by itself on the whole job. The other gains are read from their own counters or functions. Those marked * are from profiles of an eighth of the city on a busy machine, where
functions that had not changed were 1.2 to 1.5 times slower in the later profile.

| change | gain by itself |
|---|---|
| A calm run on few machines [cuts less often](cheap-checkpoints.md#fewer-machines-fewer-cuts) | 8 checkpoints in place of 23: 28 core-seconds and 0.6 s. A worker's peak rises by about 50 MiB |
| Tiles and frames are compressed with AVX2. The earlier library needed a compiler flag for that, and so had always run its scalar code | Encoding fell from 1.8% of the samples to 0.3%, about 9 core-seconds |
| Rows are packed from the tiles, and not from a copy | With the line above, a cut takes 1.0 core-seconds in place of 1.6 |
| Pages are encoded directly, with a function for each width | 316 samples to 120* |
| Blocks are opened as their rows fall due | Page faults 85 samples to 19*; unpacking and gathering 200 to 184* |
| A radix sort, and packing by those functions | In workers 300 samples to about 200*, but **nothing on 32 cores**. There the sort took 31 ns a row, against 10 on a core that has the cache to itself |
| The bulk lanes read 32 KiB at a time | Nothing that shows: 107 samples in both* |
| The sort divides its rows once, and makes the other passes in the cache | 16.3 ns a row to 12.2 for 524,000 rows, and nothing for half as many, with five copies at once. In a later build on 32 cores, packing took 12.4 to 12.8 core-seconds, and cuts, rows and agents 61 |

We had meant to leave pages to the library. But its delta encoder, with the Arrow arrays that it needs, was the largest single item, and other bytes would have meant a new format, since `verify` and `resume` encode a part's
rows again. So `rows/src/pages.rs` gives the very bytes that the library does, and a test holds it to that. For the same reason zstd stays, though it saves only 1% of `trips`.

Not built: rows of 32-bit words in the tiles, which would halve what packing reads; sorting runs of neighbouring LPs in place of rows, which would suit `link_stats`; and writing pieces past the page cache.

**None of it shows on 100 machines.** Calm nights took 9.5, 9.6, 10.5 and 9.8 s with these changes, and 9.6 and 8.2 s without. The one machine that we profiled was idle for 44% of the night, and saving took 2% of it.
A checkpoint every 4 s gave 10.4 s, since the client then had more to copy at the end. Of a night, 0.7 to 1.3 s lie outside the simulation: 0.1 to reach the cluster and back, 0.2 before the first event, 0.25 to 0.65 from the last event to its
publication, and 0.05 to 0.5 for the client's copying.
