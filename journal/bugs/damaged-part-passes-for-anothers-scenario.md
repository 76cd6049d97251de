# A damaged part made a killed run's scenario pass for another's

**How it showed.** A killed run of `bd93a2d` had a damaged part and a damaged label. `resume` refused it with 2, and said to put back its own `run.json`, which it had. `442a910` mended it.

**The cause.** [The check of a scenario by its rows](copied-run-takes-anothers-scenario.md) took any difference for another scenario, even a file that could not be read.

**The fix.** For that check, a table ends before its first damaged file, as it does before a missing one. Any other difference is told, with its file.

**The test.** `a_damaged_part_does_not_make_a_killed_runs_scenario_anothers`, in `crates/cli/tests/end_to_end/whole_answers.rs`.

**The cost.** The check reads each part twice. A file that is whole but has other rows or columns cannot be told from another's scenario, so it must be moved away by hand if a label is to be replaced too.

**Tried against it.** At `480b695`, a run of `bd93a2d` lost its summary and was given another's `run.json`, with no damage, or with its first or second parts cut, its first flipped, or its first removed. `resume` ended with 2 or 3 and changed no sound part,
and with its own request back it gave the true parts. With every part cut, nothing shows whose the folder was, and it is finished by the other's scenario, as at `442a910`.
