# `resume` did not mend a `final/` without its `run.json`

**Who found it.** Independent testing of studies' folders, after the cure of chains.

**How it showed.** `verify` named `resume`, which exited with 0 and changed nothing.

**The cause.** A results folder with its summary and parts was taken for whole.

**The fix.** The request is written again if the summary's fingerprint shows it to be the right one. Otherwise the run is computed again.

**The test.** `verify_goes_by_the_index`, in `crates/cli/tests/end_to_end/finished_studies.rs`.

**The cost.** None.
