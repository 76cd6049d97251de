# A restored backup hid the runs that were saved since

**Found by** independent testing of the operator's tools.

**How it showed.** A backup with `saved-ID` was unpacked beside a new `saved`. One folder's runs got 404, and `adopt` did not offer them.

**The cause.** Both had the cluster's label. One was chosen, and the other was neither the home nor foreign.

**The fix.** An agent unites its cluster's folders when it starts.

**The test.** `two_folders_of_one_cluster_keep_every_run_every_deletion_and_the_intact_copy_of_each_file` in `crates/cluster/node/src/saved/uniting_tests.rs`.

**The cost.** One slower start.
