# A retreat overshot the memory budget

A worker that had raced ahead reached 1.7 times its budget while it retreated.

Undoing an event puts it back among the pending ones, with an anti-message for each that it sent, and those take more than its history did. A retreat undid everything before it freed anything,
and the pairs then stayed until they were due.

A retreat now goes from the newest work to the oldest, so each anti-message finds its event pending. After each eighth of the room it drops the pairs, closes the gaps that they leave, and compacts the history.
An ordinary rollback breaks off in the same way. A retreat that would keep a poll waiting for over 100 ms goes on at the next one.

`a_retreat_frees_memory_as_it_goes` in `testing/simulator/tests/limits` fails on the old code, with a heap of 91 MiB under a budget of 32. The first case now peaks at 120 MiB of 128.
`workers_that_are_short_of_memory_keep_the_promises` runs retreats under the simulator's faults.

Collecting undone history now spares most small plans a retreat, so `workers_may_retreat_while_recomputing` no longer found five that do. It still runs its first 120 plans as drawn and demands five,
but the further plans that it looks through have a hungrier model.

**Tried against it.** Retreats over states of 4 KiB, events of 1 KiB, and 5,000 pushes and pops in each event, and with most tiles moved at every rebalance. The digests held. Moves in the midst of
speculation reached 1.41 of the budget, which [is mended](moving-tiles-overshoot-the-budget.md).
