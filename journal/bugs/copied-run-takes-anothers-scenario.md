# A folder with no fingerprint took another's scenario

It is what was left of [a wider bug](comparison-takes-anothers-scenario.md).

**How it showed.** A run was copied without its hidden files, or an earlier build had made it. Given the `run.json` of a 50% sample, `report` doubled its delays. An earlier build's killed study,
given the `chain.json` of one with half the capacity, was resumed to 2,102 vehicle-hours for 474.

**The cause.** A run's fingerprint was only in a hidden file, and a folder with none was taken on trust.

**The fix.** The summary has the fingerprint too, from whichever engine computed the rows. It counts only while the folder has no rows past that summary. If neither place has the request's, `report` computes all the rows again, under each edition in turn, and refuses with 2 unless they come out
(`crates/runs/run/src/vetting.rs`). The first rows would not do, since a scenario can differ in a late incident alone. `resume` does the same before it replaces a label or reports on a finished run, and so does Python before it
takes warnings from a `run.json`. A resumed run that stops again with no fingerprint leaves its report to `report`.

A study or a comparison with no fingerprint and no last loading makes the study's first plans and latest loading again, and stops with 3 unless they come out. The first edition's plans lacked one rule for that: a trip from before `start` leaves at the start.

**The tests.** `a_run_with_no_list_of_checksums_takes_no_other_ones_scenario` and `an_earlier_builds_unfinished_study_or_comparison_takes_no_other_ones_scenario`, in `crates/cli/tests/end_to_end/whole_answers.rs`, and
`test_a_killed_run_takes_no_other_ones_warnings` in Python. `the_first_editions_study_with_early_trips_is_known_by_its_first_plans`, in `editions.rs`, has the rule for early trips. By hand, runs and killed studies of `bd93a2d`, `79c8876` and `04323e0` were reported on and resumed: the town, a sample, an incident, early trips and the city,
and comparisons of the first three. None was refused.

**The cost.** One more key in `summary.json`, which earlier builds pass over. Each report on an earlier build's run takes as long as a sequential run, and as much memory. For the main job that is far more than the 2 s that it took.
`follow`, Python's tables and `resume --no-report` do not pay it. If no edition gives a folder's rows, it gets no report, and such a study needs `--recompute`.

**Its limits.** Another scenario that gives every saved row is as good as the folder's own, and is accepted. A `run.json` also names a cluster's run, so `resume` of an unfinished folder fetches the run that it names, and sets the other's files aside.

**Tried against it.** None of 112 sound runs of `bd93a2d`, `79c8876`, `04323e0` and `442a910` was refused: finished, interrupted, killed or salvaged, sequential or on workers, of six scenarios. Nor were 174 studies and comparisons of the first three,
stopped at several points or finished. But [a damaged part passed for another's scenario](damaged-part-passes-for-anothers-scenario.md).
