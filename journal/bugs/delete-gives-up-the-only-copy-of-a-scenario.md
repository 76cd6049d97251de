# `delete` gave up the only copy of a scenario

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `delete FOLDER` exited with 0 although the folder had lost `scenario-files.bin` and its index.

**The cause.** Only rows were checked.

**The fix.** The scenario must have the fingerprint of the manifest or of the summary.

**The test.** `a_damaged_footer_or_scenario_bars_a_deletion`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** The run of a study that has neither a fingerprint nor checksums must be named by its id.
