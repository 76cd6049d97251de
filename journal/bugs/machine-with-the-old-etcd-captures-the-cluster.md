# One machine that still named the old etcd captured the cluster

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After a move to another etcd, a machine with the old line took office in the old record. The others followed it, and answered 503.

**The cause.** An etcd was known only by `--etcd-name`.

**The fix.** [The move is refused](record-left-in-the-old-etcd-is-believed.md), and agents work together only if their etcds have one id.

**The test.** `test_a_cluster_moves_to_another_etcd_only_by_adoption_or_once_its_marks_are_removed` in `testing/operations/test_etcd.py`. `test_a_new_machine_that_names_another_etcd_counts_as_down` has an empty disk.

**The cost.** See that entry.
