# A report loaded a whole city to drive it again, and Ctrl-C did not stop that

**How it showed.** A run of 1,000 trips among nine million intersections had a report that took 5.4 GB and 25 s, where it had taken 1.1 GB and 8 s. That is on the
machine of the command, even if a cluster did the run. And after a run of 18 million events, the command went on for 11 s after Ctrl-C.

**Cause.** [The replay for the waits at origins](city-report-leaves-out-origin-waits.md) was limited by events alone, and never looked for a signal.

**Fix.** A run of over a million intersections is not driven again. Ctrl-C ends a replay within 100,000 events. Either way the report says that it leaves those waits out.

**Test.** `a_vast_city_records_them_and_is_loaded_again_only_on_request` in `crates/cli/tests/end_to_end/origin_waits.rs`, and
`after_ctrl_c_a_run_is_not_driven_again_for_its_report` in `stopping.rs` beside it.

**Cost.** A vast city with few trips was without those waits again, until [it came to record them](large-city-report-leaves-out-origin-waits.md).

**Tried against it.** A run of 15 s got SIGINT or SIGTERM just after its summary was written. It ended within 0.1 s, and a later `report` succeeded. `report` itself ended at once at either, and left the earlier page whole. No vast city was tried.
