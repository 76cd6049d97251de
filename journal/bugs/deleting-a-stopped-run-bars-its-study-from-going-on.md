# Deleting a stopped run barred its study from going on

**Found by** independent testing of studies.

**How it showed.** `resume` exited with 2: the run "has been deleted, and its id cannot be used again".

**Cause.** The run's id followed from its name, so it could get no other.

**Fix.** A run that the agents do not have is submitted under a new id.

**Test.** `a_stopped_study_goes_on_after_its_copy_has_and_its_stopped_run_is_deleted` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**Cost.** One request for each run that was under way.
