# Where one part ends and the next begins

**The problem.** Parts used to be cut from each checkpoint's rows, so their boundaries depended on when checkpoints fell. That
was harmless while a run had one history. But a cluster that loses etcd and its newest disks goes back to an older checkpoint
and cuts the same rows differently. A client then held parts of both histories: one folder was called finished with 2,986,464
trips in it, where the run had 2,000,000. The cure is that a part's name, rows and bytes follow from the scenario alone. The rows
past the last whole part, the *tail*, are still saved at every checkpoint, but are not listed.

The boundaries must be found without bringing the rows to one place, and with no further round of messages, since the
closing rows of the main job are to be made into parts on many machines in a fraction of a second.

## Three rules

- **Spans of time.** The simplest, and the coordinator needs to know nothing of the rows.
- **Marks.** Each worker reports the keys of the rows whose hash is 0 modulo 2,048, and every 256th mark in order is a boundary.
- **Counts.** Part *n* has a fixed number of rows. We took it for granted that this needs a search over several rounds, and
  that was wrong. Workers already reported the first key and size of each block. With the last key as well, the coordinator can
  bound the keys between which any position must lie. The maker is sent every block in that range and is told how many rows to
  count off, which gives the exact rows (`rows/src/slice.rs`).

`cargo run --release -p tidewarp-rows --example boundaries` at `788fc972` applies each rule to 4.2 million made-up rows from 600 workers,
aiming at parts of 524,288. It still has all three, though only counts were built into the engine. Times are the best of five on
one core of a machine under a load of 14, and differ by about 10% between runs. Blocks have 256 rows.

| rows like | rule | largest part | times that a row is sent | all parts | slowest part |
|---|---|---|---|---|---|
| `trips`, at a rising rate | spans of time | 982,988 | 1.26 | 972 ms | 250 ms |
| | marks | 566,404 | 1.26 | 865 ms | 121 ms |
| | counts | 524,288 | 1.51 | 911 ms | 117 ms |
| `link_stats`, all at one time | spans of time | 4,194,304 | 1.00 | 734 ms | 734 ms |
| | marks | 563,301 | 1.01 | 567 ms | 80 ms |
| | counts | 524,288 | 1.02 | 628 ms | 82 ms |

Spans of time cannot divide `link_stats` at all, and were given the best case here, a span chosen with the rows in hand.

Marks cost 5 to 10% less work than counts, and send a sixth fewer bytes of `trips`. But a run waits for its slowest part,
and there the two are level. **We chose counts** for what they guarantee. No part is ever larger than planned, even when a
million rows share one key, where no mark can fall. Parts of 16 rows work as well as large ones, where marks would need a second,
denser hash. And anyone can work out where a part begins without seeing a row.

The price of counts is the blocks that only *might* hold a part's rows. Halving the block paid it back:

| rows in a block | times that a row of `trips` is sent, by counts | by known keys, as before | planning 8 parts |
|---|---|---|---|
| 512 | 2.02 | 1.51 | 1.3 ms |
| **256** | 1.51 | 1.26 | 2.5 ms |
| 128 | 1.25 | 1.13 | 5.0 ms |

Planning is done by the coordinator, so we stopped at the size that sends no more than before.

## The sizes

A small run should have parts to show while it goes on, and a large one should not have thousands. The first part has a quarter as
many rows as the model has LPs, rounded up to a power of two and at least 16. The size doubles after every fourth part, up to 524,288.
The main job starts at that size, which makes about 250 parts of its 131 million rows. Wide tables were later given
[smaller parts](two-ends.md).

## The tail

A tail is one piece for each table, and holds packed blocks in order. A checkpoint that brings too few rows for a part adds blocks
to it, so its old rows are copied but never sorted or packed again. One that brings no rows leaves the piece as it is. Making a
full tail of `trips` into Parquet takes 82 ms, which is what every checkpoint would otherwise pay.

We thought of a piece for each checkpoint's addition, which would save the copy. A slow table would then gather thousands of pieces on
as many machines, and need compacting; that was not built. A single piece is always shorter than the next part, so all of it goes
into that part. The coordinator gives the order to a machine that holds the piece, and it never travels.

## The folder

The client used to check each part that the manifest listed, and never looked for others. Now the writer keeps a ledger of the parts
that it has checked, with each file's inode, length and time of change. Before the summary says *finished*, the ledger's
digests must add up to the run's, and one listing of each table must show those very files. Anything else is moved to `set-aside/`.
Reading everything again would have cost a pass over the whole output at the moment when the user is waiting.

The five tests in `crates/cli/tests/end_to_end/parts.rs` were written first, and all failed.

## What we had not foreseen

Two parts can now be the same piece. A model that emits many identical rows fills two small parts with the same bytes, and so the
same name. Publication moved each piece's holders out of a map, and left the second part with none. The simulator met this in 5 of its first
186 seeds.
