# The index of a checkpoint's rows escaped the budget

**How it showed.** With 96 million rows in one checkpoint, an agent with a budget of 64 MiB grew by 92. It was found by trying to break
[the fix for the rows themselves](checkpoint-escapes-an-agents-budget.md).

**The cause.** To plan the parts, the coordinator held the first and last keys of every block of up to 256 rows, from all machines, and sorted them twice.
Each agent held those of its own workers too. That was about half a byte for each row, and nothing counted it.

**The fix.** Neighbouring blocks are listed as one bundle, and each block's own keys travel with its bytes (`protocol/src/cargo.rs`). The coordinator says how many
bundles each worker may have, so that a run's index keeps to an eighth of its budget, and agents double the bundles' length until that holds. This also covers the rows
of `close` and of one tick, which more frequent cuts would not. A bundle has at most 65,536 rows, where the index is about as long as the manifest's list of parts.

**The test.** `any_slice_is_found_among_bundles_however_few_they_must_be`. In the simulator, `the_index_of_rows_keeps_to_an_eighth_of_the_coordinators_budget` counts what agents really list.
`the_index_of_rows_takes_no_more_than_an_eighth_of_any_agents_budget`, in `testing/simulator/tests/limits`, weighs their heaps.

**The cost.** Packed rows are copied once more in the worker, and a block has about 20 bytes more. Where bundles are long, a part's maker is sent more rows that it does not need.
