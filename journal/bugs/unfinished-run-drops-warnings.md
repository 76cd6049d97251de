# An unfinished run had no word of made-up demand

All of a model's warnings were asked for only at the end, though those of the import follow from the scenario alone.

Those now come from a hook of their own, `caveats`, which every summary and report has, and so does an unfinished `study.json`.
The test is `an_unfinished_run_has_the_warnings_of_its_scenario`.

**Tried against it.** The reproducer was run again. By reading, `salvage` and a study's results folders take the same hook. A
killed run has no summary, so its warnings were in its report and not in Python's `.warnings`. `run.json` now has them too, under
a key that earlier builds pass over (`test_a_killed_run_has_the_warnings_of_its_scenario`). A run that an earlier build began has none there.
