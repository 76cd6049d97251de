# A disk that missed two changes of hosts was never used

**Found by** independent testing of the operator's tools.

**How it showed.** A finished run stayed stopped for lost pieces, while their holders were up.

**The cause.** A folder named only the last cluster before its own.

**The fix.** It names all its generations.

**The test.** `test_a_cluster_keeps_its_id_its_runs_and_its_deletions` in `testing/operations/test_hosts.py`, and the seeded check in `crates/cluster/node/src/saved/verdict_tests.rs`.

**The cost.** An empty file for each change.
