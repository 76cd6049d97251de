# A former only voter whose disk was full founded a second etcd

**Who found it.** Independent testing of the fixes to hosts and etcd.

**How it showed.** Retired hosts got their votes back while the only voter's disk was full. That host was later restarted while it was cut off, and founded an etcd alone. It came with [handovers](../handover.md).

**The cause.** It could not save the new voters, so its disk still named it as the only one.

**The fix.** A host that cannot replace that file removes it, since an empty disk is safe. One that cannot even open it for writing proposes no handover.

**The test.** Its reproducer, in `testing/known-bugs`.

**The cost.** A lone voter with a read-only disk stays the only one. The read-only case has no test.
