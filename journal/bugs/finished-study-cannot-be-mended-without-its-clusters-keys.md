# A finished study could not be mended without its cluster's credentials

**Found by** independent testing of a planner's commands.

**How it showed.** `resume` of a folder that had been handed on exited with 2, since `ca.crt` did not exist.

**Cause.** `resume` read the credentials of every chain, finished or not.

**Fix.** As for a single run, it goes without them if the work has finished and nothing is asked of the cluster.

**Test.** `finished_work_is_mended_without_its_cluster_or_its_credentials`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** None.
