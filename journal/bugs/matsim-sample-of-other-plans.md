# Plans got the sample of another population's configuration

**How it showed.** With `--plans` naming the 1% population, the 10% configuration's factor was used: 17 vehicle-hours for 1,253.

**Cause.** The first configuration in the folder was used for any plans.

**Fix.** The configuration that names the plans is used, or that of the same run for `output_plans`. One that names other plans is
not. If configurations disagree with each other or with the file's name, or the one used may be for other plans, that is a guess.

**Test.** `the_sample_is_that_of_the_plans_that_are_read`, in `crates/models/traffic/import/tests/import/matsim_configs.rs`.

**Tried against it.** Two configurations, a run's outputs, plans in a subfolder and a gzipped name were matched rightly. Three things
were not. If the plans' own configuration had no factor, another's 0.01 was taken with no guess. So was the factor of a configuration
that names no plans, for plans from another folder. And a Windows path named no file, so the largest plans were read. All are mended:
see `a_configuration_that_names_no_plans_is_not_taken_for_theirs_in_silence` and `a_configuration_may_come_from_windows`.
