# Plans got the sample of another population's configuration

**How it showed.** With `--plans` naming the 1% population, the 10% configuration's factor was used: 17 vehicle-hours for 1,253.

**Cause.** The first configuration in the folder was used for any plans.

**Fix.** The configuration that names the plans is used, or that of the same run for `output_plans`. One that names other plans is
not. If configurations disagree with each other or with the file's name, or the one used may be for other plans, that is a guess.

**Test.** `the_sample_is_that_of_the_plans_that_are_read`, in `crates/models/traffic/import/tests/import/matsim_configs.rs`.
