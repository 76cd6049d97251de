# Changing the hosts back destroyed a run whose id had become free

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A deleted run's id was used again under other hosts. Back under the first hosts, all 35 parts of the new run were removed.

**The cause.** Each disk recalled the old tombstone unless its own manifests showed the id in use. One disk without them was enough, since tombstones spread.

**The fix.** Ids that were deleted under earlier hosts are refused. For those that `9ef12375` let be used again, a tombstone is recalled only if no catalog or manifest of the first hosts, or of the disk itself, has the run. `tombstones-of-ID` is removed once the folder is that cluster's again, and never overrules its catalog.

**The test.** `the_id_of_a_deleted_run_stays_barred_under_other_hosts` in `crates/cli/tests/cluster/changed_hosts.rs`, and `an_id_that_an_earlier_release_let_be_used_again_is_not_deleted_by_changing_the_hosts_back` in `crates/cluster/node/src/saved/tests.rs`.

**The cost.** A client that chooses its ids cannot use one twice. Agents keep those ids in memory.

**Since then.** [Generations](../generations.md) keep the tombstones in the catalog, so a coordinator with a new disk has them before it takes a run. The second test is now `test_an_id_that_the_last_release_let_be_used_again_keeps_its_later_run` in `testing/operations/test_hosts.py`.
