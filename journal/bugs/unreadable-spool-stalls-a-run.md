# A spool that could not be read stalled a run

**How it showed.** Four agents had a budget of 1 MiB, and [the spool](checkpoint-escapes-an-agents-budget.md) of one was emptied every millisecond, as on a disk that
takes writes and fails reads. A recovery then waited 30 s for a worker, and the next 60. After 100 s the run, which needs under 10, was still at the same tick.

**The cause.** An agent that could not read back a worker's saved state stopped sending it, and left the socket open. So the worker waited for the rest until it was
timed out. Each new epoch then put the state in the same file. A loss on the way to another agent passes for a broken link, which is held against no machine.

**The fix.** A stream is ended when a portion for it is lost. And a file that has lost one gets no more for ten minutes, so the next try uses memory, as it does on a
full disk. The same run now finishes in 7 s, with the sequential digests.

**The tests.** `nobody_is_left_waiting_for_a_portion_that_is_lost` in `node/src/transport/parcels.rs`, and
`a_piece_gets_through_at_the_second_try_though_the_file_gives_nothing_back` in `node/src/os/spool.rs`. Both fail without the fix.

**The cost.** For those ten minutes the agent may exceed its budget, and it logs that. A disk that stays so costs a recovery each time that it is tried again.

**Tried against it.** Four real agents had 1 MiB each. Every 2 ms all their spools were emptied, or had bytes overwritten, and one agent was killed in the run's midst. Each logged a loss, and both runs finished within 30 s
with the sequential digests. Their scenario was small, so [the coordinator's copy of it](large-scenarios-restart-together.md) was not tried.
