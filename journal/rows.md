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
