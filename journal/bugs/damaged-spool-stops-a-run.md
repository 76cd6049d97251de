# A scenario that the coordinator's spool lost stopped its run

**How it showed.** It was found by reading, and confirmed by the test below. A coordinator that takes up a run keeps its scenario in [the spool](checkpoint-escapes-an-agents-budget.md)
until the model is built. If the spool lost a portion, the run stopped for repeated failures after one, though the disks had good copies.

**The cause.** A scenario that could not be opened counted as a model that cannot be built, and that verdict was kept.

**The fix.** It ends only the epoch, and the next one fetches the scenario again (`coordinator/recovery/model.rs`). A spool that has lost something
[is not used for a while](unreadable-spool-stalls-a-run.md).

**The test.** `a_scenario_that_the_spool_has_lost_is_fetched_again`, which fails without the fix.

**The cost.** A saved scenario that this build cannot decode stops its run only after the usual number of failures.

**Tried against it,** only by reading. A real agent's builder fails on such a scenario until the agent opens it itself, which gives the very verdict that the fix looks for. No spool was harmed at that moment in a real cluster.

**Tried against it again.** Three real agents with 1 MiB each were restarted three times, with two runs whose scenarios had 12 MiB. Every 2 ms all their spools were emptied, or in a second trial overwritten.
Each new coordinator lost both scenarios and fetched them again, and the runs finished with the sequential digest.
