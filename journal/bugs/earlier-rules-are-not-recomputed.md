# An earlier build's run on workers could not be finished if the rules had changed (partly open)

**How it showed.** `bd93a2d` was interrupted in a sample's run on workers. `resume --recompute` stopped with 3 every time, since the rows differed (F3).

**The cause.** Only the sequential engine tried the earlier rules of the road.

**The fix.** If the workers' rows differ and the scenario has earlier rules, the command goes on sequentially, held to the saved rows. The first try of that numbered its parts on from those already copied, so the sequential engine now rewinds the folder's tables before it begins.

**The test.** `an_earlier_builds_run_on_workers_is_recomputed_by_its_own_rules_and_keeps_its_scenario`, in `crates/cli/tests/end_to_end/editions.rs`. Real runs of `bd93a2d` and `04323e0`, local and on three agents, now finish and verify. A sample that was stopped early may fit a later edition too, and then ends by that.

**The cost.** Such a run finishes on one core.

**What is open.** The cluster's own copy stays stopped, and a finished one that loses a piece cannot be made again there (G13). No saved row is harmed. Workers would have to be told the rules, and every
manifest would have to keep them. A run's settings cannot carry that, since a build drops those that it does not know. It needs a new version of the manifest and the record, and has not been tried.
`agents_recompute_a_run_that_had_earlier_rules_of_the_road`, in `crates/cli/tests/cluster/upgrades.rs`, is expected to fail.

**Tried against it.** Six local runs of `bd93a2d`, with an incident or a sample, were killed. In four, `--recompute` was then interrupted or killed too. All six ended as finished folders that passed `verify`, and no part changed.

**Tried against it.** A city and a sampled town of `bd93a2d` were interrupted, killed or left to finish on workers. Their folders then lost random parts, all parts, tails or the summary, and `resume --recompute` was interrupted or killed three times in each,
mostly in its sequential part. No saved part changed, and no reader's rows shrank. They ended with that build's own parts, but for one that had [no copy left of a part](lost-part-bars-the-earlier-rules.md).
