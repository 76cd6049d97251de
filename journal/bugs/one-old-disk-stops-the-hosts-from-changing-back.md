# One old disk stopped the hosts from changing back

**Found by** independent testing of the operator's tools.

**How it showed.** With every machine up, a run that had finished under the other hosts got 404.

**The cause.** The id came back with the hosts. While they waited for each other, an old disk's catalog spread to their empty folders, which then passed for the cluster's history.

**The fix.** Each change begins a generation with an id of its own, and an agent that waits writes nothing.

**The test.** `test_a_cluster_keeps_its_id_its_runs_and_its_deletions` in `testing/operations/test_hosts.py`, and the seeded check in `crates/cluster/node/src/saved/verdict_tests.rs`.

**The cost.** See [generations](../generations.md).
