# A host that died in a handover was awaited though it had been retired

**Who found it.** Independent testing of the fixes to hosts and etcd.

**How it showed.** `retire` exited with 0, but the handover stayed open, and the restart of another host then stopped the cluster.

**The cause.** While etcd answers, a declaration changes the voters only for a better spread, and was dropped during a handover.

**The fix.** If a handover that needs a named host has not ended within 3 s, the declaration forms a new etcd.

**The test.** Its reproducer, in `testing/known-bugs`.

**The cost.** That loses the record.
