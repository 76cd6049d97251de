# `resume` wrote a setting into an earlier build's folder, which that build then refused

**How it showed.** `bd93a2d` was interrupted in a run on workers with an incident and `output.delays`. This build's `resume` advised resuming with that one, but had by then saved `queues.edition=1` in `run.json`, which `bd93a2d` refuses. Mending a finished folder did the same.

**The cause.** The scenario was saved again with the rules that had been [found for it](earlier-sample-ends-with-other-traffic.md).

**The fix.** `resume` and a chain keep the scenario as it was saved, and add the rules to a copy.

**The test.** `an_earlier_builds_run_on_workers_is_recomputed_by_its_own_rules_and_keeps_its_scenario`, in `crates/cli/tests/end_to_end/editions.rs`, on a folder that `bd93a2d` made.

**The cost.** None.

**Tried against it.** `bd93a2d` resumed and verified that folder after this build had refused to resume it, and after this build had recomputed it.
