# A finished run stopped by the default patience

**Found by** independent testing of clients' histories.

**How it showed.** Its manifests were out of reach, and it stopped after 40 s instead of ten minutes.

**Cause.** Only the manifests had the patience of a finished run.

**Fix.** The entry keeps it. For an entry of an earlier release, the coordinator remembers what the holders last said.

**Test.** `a_run_keeps_its_patience_once_it_has_finished_or_been_found` in `crates/engine/coordinator/src/census/tests.rs`.

**Cost.** A few bytes for each run.
