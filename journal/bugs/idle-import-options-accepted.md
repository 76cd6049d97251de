# Options that did nothing were accepted

**How it showed.** `--crs` and `--network` with an extract, and `--matrix` and `--lookup` with plans, changed nothing and gave
exit code 0.

**Cause.** They were missing from the list of options to refuse.

**Fix.** They are refused. So are `--matrix` and `--lookup` in any format, if no OMX file is left for them to choose in.

**Test.** `an_option_that_would_have_no_effect_is_refused`, in `crates/models/traffic/import/tests/import/caveats.rs`.

**Tried against it.** `--lookup` with a CSV table and `--matrix` with `--gravity` were refused. Nothing was found.

**Tried again.** `--profile` did nothing beside a list whose tables all have their own, and is now refused there.
