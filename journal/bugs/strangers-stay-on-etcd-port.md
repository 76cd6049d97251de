# Strangers could stay on etcd's port for ever

**How it showed.** One that sent a byte now and then stayed connected, and cost etcd 140 KB.

**The cause.** etcd limits only the time between two reads.

**The fix.** The port is [behind the supervisor's gate](strangers-deafen-etcd-for-good.md). That entry has the test and the cost too.

**Tried against it.** Only the floods of that entry, in which members still got through.
