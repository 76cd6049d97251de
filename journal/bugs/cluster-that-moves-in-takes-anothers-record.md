# A cluster that moved into a shared etcd took another cluster's record

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The name's owner was off for 15 s, and found its record overwritten.

**The cause.** A disk with runs was taken for proof that the cluster had had its record in this etcd.

**The fix.** [The move is refused](record-left-in-the-old-etcd-is-believed.md). An etcd that has taken the old one's addresses is not used either, if it has another cluster's record.

**The test.** `test_a_cluster_moves_to_another_etcd_only_by_adoption_or_once_its_marks_are_removed` in `testing/operations/test_etcd.py`.

**The cost.** See that entry.
