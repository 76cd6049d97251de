# A frozen builder stalled a saved run

**How it showed.** The process that built a running run's model for a new coordinator got `SIGSTOP`. The run stood still for the 40 s that it was watched.

**The cause.** A builder that uses no processor time had twenty minutes by the clock, after which the scenario would have been blamed.

**The fix.** A saved run's builder that is frozen for three seconds counts as lost, and another is started.

**The test.** `a_saved_run_does_not_wait_for_a_builder_that_is_frozen`, in `crates/cli/tests/cluster/scenarios.rs`. The fix cost nothing.
That builder lives for under 0.2 s. A test that was itself held up used to miss it, look for a minute, and pass without having frozen anything.
It now demands a builder that is still frozen a second later, and kills further coordinators until it has one.

**Tried against it.** A builder that a debugger had attached to was not seen to be frozen, and the run stood for the 20 s that it was watched. It now
goes on after 5 s. The test is `a_builder_that_a_debugger_holds_is_frozen`, which was seen to fail with that undone. Control groups were not tried.
