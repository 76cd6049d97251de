# Run resumed after an upgrade is never repaired while idle

**Found by** independent testing of the operator's tools.

**How it showed.** A run that was resumed and then cancelled was never repaired.

**The cause.** Copies were counted only for the manifest of the model's start.

**The fix.** A manifest now lists the offered checkpoint and its pieces as owed, and epochs copy those as they do their own. A manifest that omits the offered checkpoint is itself a breach. See [one-account.md](../one-account.md).

**The test.** Its reproducer on real agents no longer shows it. The project has no test yet that was seen to fail without the fix.

**The cost.** Manifests are larger until the run has caught up.
