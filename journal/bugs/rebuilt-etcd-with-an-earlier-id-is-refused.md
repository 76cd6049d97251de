# An empty etcd with an earlier id was taken by one agent, and refused by the others

**Who found it.** Independent testing of the fixes to hosts and etcd.

**How it showed.** The operator's etcd was replaced, and then set up again with its first settings. Agents that looked after the first had written a record took that for the old one.

**The cause.** [The marks](record-left-in-the-old-etcd-is-believed.md) knew an etcd that the cluster had left only by its id.

**The fix.** They note the record's lineage too, and only a record that was left behind is refused.

**The test.** Its reproducer, in `testing/known-bugs`.

**The cost.** One more empty file for each record.
