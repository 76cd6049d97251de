# The list of worst bottlenecks misled in two ways

**A jammed bridge dropped out of it.** Once the page counted the delay of unfinished trips, the twelve streets that queued for a bridge all had more delay than the bridge. A test had been cut short at 07:30 to pass.
Such a run is already driven again for its ledger, and `measure` finds from that ledger which link causes each delay. The page now uses the same reader in place of one of its own. It shows what each link causes, and adds any of the three greatest causes that the twelve leave out.

To rank by cause alone would be simpler to read. But a run whose trips have all arrived is not driven again, so two runs' lists would mean different things, or every report would take seconds longer.
For those runs the page still says that the cause may lie further on.

**After Ctrl-C it was ranked without the waits at origins,** and the page only said so. Those waits can put the fourth link seventh.

| option | finding |
|---|---|
| Drive the run again after Ctrl-C | It takes seconds, which Ctrl-C asks not to wait for. That was once a bug of its own |
| Record the waits in every run | [Tried before](large-city-report-leaves-out-origin-waits.md). As an override it would work, but every small run would gain a table and a summary of version 2, for the sake of an interrupted one. Not built again |
| **Rank no links until the waits are known** | Chosen. The page says why, and that `tidewarp report` gives the list |

**The tests.** `test_choosing_a_bottleneck_takes_the_map_to_it` has its whole morning again. `origin_waits.rs` demands an empty list wherever the page lacks the waits, and so does `after_ctrl_c_a_run_is_not_driven_again_for_its_report`.
That replaces the reproducer `report-after-ctrl-c-leaves-out-waits-at-origins`, which read only the page's flag.
