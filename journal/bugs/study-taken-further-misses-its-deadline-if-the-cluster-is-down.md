# A study that was taken further missed its deadline

**Found by** independent testing of studies.

**How it showed.** With its cluster down, `resume --iterations 60 --deadline 20s --wait 20s` took 151 s.

**Cause.** The chain was amended before the deadline was armed, and waited for the cluster once for each run.

**Fix.** Amending changes only the folder, and notes which runs to delete. Every request to the agents comes after the deadline is armed, and heeds it.

**Test.** `a_study_that_is_taken_further_without_its_cluster_ends_by_its_deadline_unsettled` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**Cost.** None.
