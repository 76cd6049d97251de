# A record that was left in the old etcd was believed

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A cluster moved from one of the operator's etcds to another. A machine that had missed the move booted alone, and gave a list that passed for complete, with a deleted run and without a saved one.

**The cause.** An etcd was known only by `--etcd-name`.

**The fix.** Each disk notes the etcd that its cluster has used, by etcd's own id and a hash of `--etcd`, and every answer of an etcd is held against that (`saved/etcd_tie.rs`). Either may change, but not both: the agent then exits with 2. Agents also name their etcd when they greet each other, which covers a machine with an empty disk.

Nothing could be done on the late machine, which sees just what it would if the others were only off. So the move itself had to be refused. etcd's id alone would not do: two with default settings share one, and one that is restored from a snapshot may get another.

**The test.** `test_a_cluster_moves_to_another_etcd_only_by_adoption_or_once_its_marks_are_removed` in `testing/operations/test_etcd.py`. `test_an_etcd_may_be_replaced_at_its_address` holds the other side.

**The cost.** A move to another etcd now takes `adopt`, or the removal of the marks. An agent that has never reached its etcd counts as down. A disk of an earlier release trusts the first etcd that it meets.
