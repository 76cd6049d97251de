# Adding `--store` after an adoption left the cluster's own folder behind

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The operator moved `saved`, while the cluster served `saved-ID`. It started as an empty cluster, and `adopt` brought back a deleted run.

**The cause.** The check joined the names of all folders' files, and an adoption's links have the same names as the old folder's.

**The fix.** Files and catalogs are compared cluster by cluster. A deletion counts as left behind if any folder in the new place has files of its run.

**The test.** `a_change_of_store_leaves_no_folder_behind_though_another_has_the_same_files` in `crates/cluster/node/src/saved/tests.rs`.

**The cost.** None.
