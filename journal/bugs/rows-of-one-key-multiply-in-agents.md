# Rows of one key multiplied in agents

A million rows that one LP emitted at one time took an agent to gigabytes, many times what the same rows took when a thousand LPs emitted them.

A slice of rows was described by its first and last keys alone. So every block with that one key was sent to the maker of every part that held any of its rows, and was decoded whole for each.

The rows of one key all come from one worker, in order. So the blocks that hold nothing else are now counted, and a slice says which of them it needs (`rows/src/slice.rs`).

`a_slice_takes_few_blocks_however_many_rows_share_a_key` in `crates/engine/rows/tests/round_trip.rs` shows it. An order for a part has two more numbers. Nothing that is saved has changed.

**Tried against it.** Five million rows from one LP at the close, and 10,000 from each of 1,000 LPs. The agents took 185 and 218 MiB, and the digests held.
That still [grew with a checkpoint's rows](checkpoint-escapes-an-agents-budget.md).
