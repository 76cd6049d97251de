# Saved parts get no new copies while computed again

**Found by** independent testing of the operator's tools.

**How it showed.** After a loss, offered parts stayed on one disk with the metric at 0.

**The cause.** An epoch copied only the pieces of its own checkpoint.

**The fix.** A manifest now lists the offered checkpoint and its pieces as owed, and epochs copy those as they do their own. See [one-account.md](../one-account.md).

**The test.** Its reproducer on real agents no longer shows it. The project has no test yet that was seen to fail without the fix.

**The cost.** Manifests are larger until the run has caught up.
