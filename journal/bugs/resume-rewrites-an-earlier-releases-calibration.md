# `resume` rewrote an earlier release's calibration

**Found by** independent testing of the operator's tools.

**How it showed.** `resume` of a finished calibration of `9ef12375` panicked, or added a round and printed another digest. A missing `network.bin` came back with 4,201 trips, beside files that said 4,466, and `verify` passed. A stopped calibration panicked or went on from a mixture.

**Cause.** `resume` solved each round's demand again, by the present solver, but took the round's finished runs by their names. So one demand's routes were read as another's.

**Fix.** A calibration follows the rule of comparisons and rankings, in `earlier_work.rs`: another build's runs are never gone through again. A finished one stays as it is, and an unfinished one starts again from the study's routes.

**Elsewhere.** We removed each output at the top of a study and a comparison of `ca1633c` and `9ef12375`, and of a ranking of `9ef12375`, in turn. `resume` changed no other, but for [one label](../leads.md). A study's demand is fixed, and it replays its recorded steps.

**Test.** `crates/cli/tests/end_to_end/earlier_work.rs`, where another bound stands for another solver.

**Cost.** Any change of build costs an unfinished calibration its rounds. Of a finished one, this build can mend only `validation.csv` and the report, since the factors by cell were never saved.
