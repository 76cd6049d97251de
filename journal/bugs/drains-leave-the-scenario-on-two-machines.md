# Drains leave the scenario on two machines

**Found by** independent testing of saving.

**How it showed.** Drains removed the scenario's spare copies, and none was made again.

**The cause.** The spares were no part of the rule that repairs checked.

**The fix.** They are. A run at work replaces a draining witness at its next cut. See [one-account.md](../one-account.md).

**The test.** Its reproducer on real agents no longer shows it. The project has no test yet that was seen to fail without the fix.

**The cost.** Repairs have two more machines, and a small cluster that grows repairs every run.
