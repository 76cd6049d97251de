# One call that filled dozens of workers took its own past the budget

**How it showed.** One call sent three million messages to 48 workers with 16 MiB each, and its own worker reached 40 MiB.

**The cause.** Messages cannot leave while a call runs. They [waited packed](heavy-tick-stops-a-run.md), at 10 bytes or more each, however many there were.

**The fix.** A call that is run for good keeps only the messages that fit in a third of its worker's unused memory. When those have gone it is run again, on a copy of its LP as it was before,
and keeps the next ones. Its rows and its changes count only the first time. To know which calls need that copy, each is first tried as one that can be undone, with a small limit.

**The tests.** In `testing/simulator/tests/limits`, `one_call_that_fills_dozens_of_workers_keeps_its_own_to_the_budget`, whose worker now reaches 7 MiB, and
`a_call_that_is_run_again_for_its_messages_does_the_rest_once`. In the simulator, `calls_that_send_in_several_runs_keep_the_promises_through_faults_and_moves`.

**The cost.** Such a call is run once for each helping, so its time grows with the square of its messages. Every large call that is run for good is begun once more, and copies its LP [if that is small](large-calls-copy-a-large-lp.md).

**Tried against it,** by its author. 99 drawn runs of heavy calls and ticks on real workers, with tiles moving, kills and pauses, all had the sequential results, though [bursts](bursts-overfill-a-small-worker.md) still overfill small workers.
2,000 fresh seeds kept the promises.

**Tried against it,** by a second reader, who found that [large LPs were copied too freely](large-calls-copy-a-large-lp.md). 182 drawn runs on real workers before that was mended, and 351 after, had calls that sent,
emitted, changed cells and queues, and failed, with moves, kills, pauses and resumptions. All had the sequential results but one, which stopped for lack of room, as it also does at times without this fix.
87 of them were run without the fix too, and took as long in all. 2,000 more seeds kept the promises.

**Later,** two whole copies of the LP gave way to a copy of its queues and of the pages of cells that the call writes, which are put back before each further run. An LP of 4 MiB in a worker of 16 then keeps to the budget.
One whole copy was tried first, and did not fit either. A call that rewrites such an LP still held all its messages.

**In the end** nothing is run again. No copy can work for an LP that fills most of its worker, so the messages that have no room go to a nameless file in the agent's data folder, through the
spool that agents already had. That deleted the copies, and made the time linear. Sending frames from inside the call was not built: two such calls could wait for each other's inboxes.
If the disk takes nothing they stay in memory, and if it loses them the worker ends, and the run recovers.
