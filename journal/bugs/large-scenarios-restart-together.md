# Large scenarios that restarted together escaped the budget

**How it showed.** With ten runs whose scenarios had 15 MiB each, a new coordinator with a budget of 64 MiB went from 131 MiB to 269.

**The cause.** It fetched and decoded the scenarios of all its runs at once, and held each until its run had begun. Every agent did the same as the runs' workers started.

**The fix.** A saved scenario travels as a [parcel](checkpoint-escapes-an-agents-budget.md), which lies on the disk if the memory is full. The coordinator never opens it, but
passes it to the process that builds the model. An agent opens it only to hand it to its workers, in the room that it has for such work. No run waits for another's model.

**The test.** `the_scenarios_that_a_new_coordinator_takes_up_stay_within_the_budget`, in `crates/cli/tests/cluster/passage.rs`. With the fix undone it fails, with a growth of 186 MiB where 64 are allowed.

**The cost.** The builder of a saved run's model is allowed as much for its text as for files. A run that goes back to its start keeps its saved scenario, where another build would have encoded it afresh.

**Tried against it.** Five runs with scenarios of 12 MiB were taken up by three restarted agents with 64 MiB: once with the coordinator then killed three times, and four
times with every spool being emptied again and again, after [that fix](unreadable-spool-stalls-a-run.md). Two such runs each of `bd93a2d` and `79c8876` were recomputed,
with the same kills. All finished with the sequential digest, and no spool took any room afterwards. Memory was not measured. By reading, a portion that is lost from the
coordinator's own copy stops the run until it is resumed, since each try at its model uses that copy. That was not seen to happen.
