# Drain releases a disk that awaits relabelling

**Found by** independent testing of the operator's tools.

**How it showed.** During a change of hosts, machines were released with nothing copied.

**The cause.** The drain saw only the new, empty folder.

**The fix.** It waits, and says why, while another folder has parts that the cluster has not taken in, or a run is unlisted or of an unknown format. See [one-account.md](../one-account.md).

**The test.** Its reproducer on real agents no longer shows it. The project has no test yet that was seen to fail without the fix.

**The cost.** Unwanted foreign runs must be moved away before a drain ends.
