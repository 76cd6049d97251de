# A study overwrote another run in `base/` or `final/`

`compare` and `assign` reopened whatever was in `base/`, `project/` or `final/`, replaced its parts, and exited with 0. They took
any folder there for one that they had begun.

Those names must now be free when the study begins. On `resume`, a run that is there must also read one of this study's runs,
whose ids are random. `chain-record.json` gains `forgotten`, the ids from before a `--recompute`, which an earlier record reads as
empty. The tests are `every_name_that_a_command_writes_is_refused_if_it_is_taken` and
`a_study_does_not_take_over_a_run_in_place_of_its_own`.

**Tried against it.** A finished run was put in `runs/002-loading`, where `resume --recompute` deleted it. It is now set aside
whole. The test is `a_run_that_is_put_in_place_of_a_studys_copy_is_set_aside_whole`.
