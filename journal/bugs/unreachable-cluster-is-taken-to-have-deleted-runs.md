# A cluster that was out of reach was taken to have deleted its runs

**Found by** reading the code for the causes of other bugs.

**How it showed.** A study that was taken further while its cluster was down noted its last runs as gone, and so never deleted them.

**Cause.** The question whether the cluster had a run gave false for any error.

**Fix.** Only an answer says that a run is gone, and it is asked for just before the run is read.

**Test.** `a_study_that_is_taken_further_without_its_cluster_ends_by_its_deadline_unsettled` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**Cost.** None.
