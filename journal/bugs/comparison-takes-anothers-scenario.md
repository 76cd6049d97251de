# A comparison took the scenario of another study's `chain.json`

**How it showed.** With the `chain.json` of a study of another seed copied into a study's folder, `compare` exited with 0, and had another digest.

**The cause.** A request may be amended, so it has no checksum, and nothing tied its scenario to the results. The same went for a run's `run.json`, and for `scenario-files.bin`.

**The fix.** The scenario, with its files, has a fingerprint. A chain keeps it in `chain-record.json`, which so shows up another's record too, and a run lists it among its checksums. Commands refuse a request that does not fit, with 2.
An earlier build noted none, so a chain's scenario is also held to those of its finished `final`, `base` and `project`. That shows up another's `run.json` in those too.

**The tests.** `a_study_or_a_comparison_takes_no_other_ones_scenario` and `a_run_takes_no_other_ones_scenario`, in `crates/cli/tests/end_to_end/whole_answers.rs`. By hand, studies and comparisons of `bd93a2d`, `79c8876` and
`04323e0` were reported on, resumed and compared with, and none was refused.

**The cost.** One more key in the record and one more line in the list, which earlier builds pass over. A command hashes the scenario's files when it opens a folder. A scenario can no longer be edited in a results folder.

**What was left.** An earlier build's run, or its chain before any last loading, noted nothing of its scenario but the request itself. Nor had a run that was copied without its hidden files.
[That has been mended since](copied-run-takes-anothers-scenario.md).

**Tried against it.** All three cases gave a wrong answer, with exit code 0. With the `run.json` of a 50% sample, `report` doubled the town's delays, queues and vehicles, both in a run of `04323e0` and in one without its
hidden files. A study of `04323e0` was killed after a few iterations, and given the `chain.json` of one with half the capacity. `resume` ended it with 2,102 vehicle-hours for 474.

**Tried against it again.** At `442a910`, 141 commands met the request, files or record of a run, study or comparison with another demand, seed, capacity or project. 112 were refused. The rest were of the runs inside a chain,
which had no fingerprint. At `d859b28` four still exit with 0, and those give the true digests. But with another comparison's `base/run.json`, `report` then panicked where it should refuse, and so did a `resume` that had a part to mend.
[They now refuse](request-without-its-inputs-panics.md).
