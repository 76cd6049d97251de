# `salvage` asked for `--run` after ordinary power cuts

**How it showed.** After a run, a power cut, another run and another power cut, with every disk intact, `salvage` exited with 2, and said that the disks did not show which run was the later. So did `status URL`.
It was the cost of [an earlier fix](salvage-takes-an-old-run.md).

**The cause.** A record is known to follow another if it has saved one of that one's runs again. The next record did the same, and removed the manifest that showed it.

**The fix.** A manifest names up to sixteen records that have saved its run again, in `saved_under`. That is the same evidence as before, kept for longer. If a run's own record comes back, as from a backup,
the list is emptied.

**The tests.** `it_is_the_last_run_after_any_number_of_power_cuts` in `crates/cli/tests/cluster/salvaging.rs`, and `the_order_outlasts_further_records_though_the_later_run_had_a_lower_epoch` in `newest_run.rs`.

**The cost.** A manifest has one more field, of up to 80 bytes, which heartbeats carry too. `bd93a2d` and `79c8876` salvage and serve such manifests, but drop the field if they save the run again. `salvage` still asks where the evidence was never made: on
their disks, or if the power failed again before a record had saved the older runs.

**Tried against it.** With real agents, three power cuts between two runs and two after them did no harm. **With eighteen between them, `salvage` and `status` still asked**, since the later run's record was not among the first sixteen.
Records that took a run are now kept first. The test is `the_record_that_took_the_next_run_is_noted_however_many_came_before_and_after`, in `crates/engine/coordinator/src/recovery/plan.rs`.
