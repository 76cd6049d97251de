# Stream of a cancelled run never ends

**Found by** independent checking of clients' histories.

**How it showed.** The stream of a cancelled run with lost parts answered 503 for ever.

**The cause.** Only the reason for a stop could tell of a loss.

**The fix.** The stream asks the coordinator whether repairs have sought pieces in vain for the run's patience. The status still says only that it was cancelled. See [one-account.md](../one-account.md).

**The test.** Its reproducer on real agents no longer shows it. The project has no test yet that was seen to fail without the fix.

**The cost.** A new coordinator waits out the patience again.
