# Drain holds back an urgent repair

**Found by** independent testing of saving.

**How it showed.** Last copies waited 66 s behind runs whose holders were draining.

**The cause.** Draining holders did not count for urgency, and a waiting search blocked the line.

**The fix.** They count, and searches have their own line. The wait was then 2 s. See [one-account.md](../one-account.md).

**The test.** Its reproducer on real agents no longer shows it. The project has no test yet that was seen to fail without the fix.

**The cost.** None was seen.
