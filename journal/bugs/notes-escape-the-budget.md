# The coordinator's traces and timelines escaped the budget

This was found by reading. Each run's trace could take about 200 MB and its timeline as much, whatever `--memory` was, and those of eight ended runs
were kept too.

They now share a quarter of the budget. Those of ended runs give way first, then traces stop growing, and then timelines. The test is
`the_notes_on_all_runs_share_a_quarter_of_the_budget`, in `crates/engine/coordinator/src/telemetry.rs`.

The cost is that with the usual `--memory` a trace stops at about four million spans, and not at eight. An incident of the run says so.

**Tried against it.** It was only read, for a run that is taken up again and could lose its notes as if it had ended. None does.
