# One failure during a drain loses a cancelled run

**Found by** independent testing of saving.

**How it showed.** The other holder failed just after a drain began, and `drain` released the last copies.

**The cause.** A repair among a few machines called the pieces lost, and a machine without its new manifest counted as needless.

**The fix.** Such a repair invites draining holders, and gives way to one among all if it lacks anything. A release needs proof. See [one-account.md](../one-account.md).

**The test.** `a_cancelled_run_outlives_a_failure_during_a_drain` in `testing/simulator/tests/sim/offered.rs`, which fails on `9ef12375`.

**The cost.** The drain waits for the repair.
