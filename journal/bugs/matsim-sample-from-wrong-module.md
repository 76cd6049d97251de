# A MATSim sample was taken from an engine that is not run

**How it showed.** A full configuration lists a `flowCapacityFactor` for JDEQSim and hermes before qsim's. A 10% sample was run on
whole roads, and gave 7 vehicle-hours for 761.

**Cause.** The first value of each parameter was kept, whatever its module.

**Fix.** Parameters are kept by module, and the factor is that of the module which `mobsim` names, or qsim's. A factor that cannot
be read is refused with its line.

**Test.** `only_the_engine_that_is_run_gives_the_sample`, in `crates/models/traffic/import/tests/import/matsim_configs.rs`.

**Cost.** Every configuration in the folder is now read, and the import stops if the one that counts is malformed.

**Tried against it.** `hermes` with and without a factor of its own, a module given twice, and a factor in a comment were read rightly
or guessed aloud. But a draft beside the plans' own configuration, malformed or with `${FLOW}` for a factor, stopped an import that
used to work. It is now listed as not used (`drafts_beside_the_plans_own_configuration_do_not_stop_the_import`).

**Tried again.** A malformed draft still stopped the import if its name came first and the sound file was not `config.xml`. Only a
malformed `config.xml`, or the lack of any sound configuration, does so now (`a_draft_may_come_first_by_its_name`).
