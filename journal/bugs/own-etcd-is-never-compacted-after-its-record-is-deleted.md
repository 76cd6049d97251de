# An operator's etcd was never compacted once the record had been deleted

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The key was deleted once, as the documents advise after a restore. A thousand revisions later, all were still kept.

**The cause.** The cluster counted as the only user while the key's count of its writes matched etcd's. A deletion or a new name starts that count again.

**The fix.** If the two differ, the history that etcd still has is audited in the background, by halving. It is compacted if every revision there wrote or deleted a record. To look only for other keys would miss a user of locks, whose keys come and go.

**The test.** `an_etcd_is_compacted_after_a_deletion_and_a_new_name_unless_another_user_has_come_and_gone` in `crates/cluster/register/tests/processes/operators_etcd.rs`.

**The cost.** Each agent lists a shared etcd's first 100 keys once. Clusters that share an etcd only with each other may now compact it, and none of them reads history.
