# A store's error during a change of hosts hid finished runs

**Who found it.** Independent testing of the operator's tools.

**How it showed.** S3 refused deletions for 12 s while the hosts were changed. The old runs got 404, and after a restart the new ones did.

**The cause.** A store renames a label in two steps. After the first, the next try found no folder of the parent's and reported success, so the agent went on in a second folder.

**The fix.** A try takes up a folder that is relabelled already. An agent that starts with two folders of its cluster unites them, which also mends what `9ef12375` left. A relabelling waits until the manifests of deleted runs have really gone.

**The test.** `an_inheritance_that_meets_an_error_is_finished_with_or_without_a_restart_and_hides_no_later_run` in `crates/cluster/node/src/saved/tests.rs` fails each step in turn, with the ids in either order.

**The cost.** The runs wait until the store takes deletions.

**Since then.** [Generations](../generations.md) rename no label. The test is now `folders_that_join_a_generation_lose_no_run_and_no_deletion_wherever_that_is_cut_short`.
