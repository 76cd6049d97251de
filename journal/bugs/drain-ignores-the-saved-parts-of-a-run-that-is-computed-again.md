# Drain ignores the saved parts of a run that is computed again

**Found by** independent testing of the operator's tools.

**How it showed.** A drain during a recomputation copied none of the offered parts.

**The cause.** The open epoch knew only the pieces of the model's start.

**The fix.** A manifest now lists the offered checkpoint and its pieces as owed, and epochs copy those as they do their own. See [one-account.md](../one-account.md).

**The test.** `a_drain_waits_for_what_a_run_has_yet_to_compute_again` in `testing/simulator/tests/sim/offered.rs` covers the case, but passes on `9ef12375` too. The reproducer on real agents showed the bug there, and no longer does.

**The cost.** Manifests are larger until the run has caught up.
