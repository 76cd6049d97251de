# Declaring an old host dead began an empty cluster

**Who found it.** Independent testing of the fixes.

**How it showed.** Two hosts became three while one of the two was off, and it was declared dead. Earlier runs then got 404, even after its return.

**The cause.** [The fix before](declaring-the-awaited-host-dead-hides-every-run.md) counted it as an empty disk, so no cluster had most of the hosts.

**The fix.** A declaration counts only if it lets the earlier cluster go on.

**The test.** `test_declaring_an_old_host_dead_begins_no_new_cluster`.

**The cost.** Otherwise the interim lasts, and its list stays incomplete, until that host comes or the hosts are changed.
