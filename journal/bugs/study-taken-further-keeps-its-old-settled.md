# A study that was taken further stayed `settled`

**Found by** independent testing of studies.

**How it showed.** `resume --gap 0.1% --require-settled` met its deadline before any new run had finished, and exited with 0.

**Cause.** `settled` was read from `study.json`, in which only the state had been changed.

**Fix.** `status` and `--require-settled` call nothing settled unless the chain's record says that it has finished. `study.json` gets the new goal at once, and then any stop.

**Test.** `a_study_that_is_taken_further_without_its_cluster_ends_by_its_deadline_unsettled` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**Cost.** None.
