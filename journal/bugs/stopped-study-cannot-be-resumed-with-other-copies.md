# A stopped study could not be resumed with other copies

**Found by** independent testing of studies.

**How it showed.** `resume --copies 3` exited with 2, and named a run that the study itself had deleted.

**Cause.** The saved record still placed that run with the agents, and was believed.

**Fix.** The command asks the agents, and passes over a run that they no longer have. Our first try still deleted such runs again, and each deletion waited for the lost third disk.

**Test.** `a_stopped_study_goes_on_after_its_copy_has_and_its_stopped_run_is_deleted` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**Cost.** One request for each kept run.
