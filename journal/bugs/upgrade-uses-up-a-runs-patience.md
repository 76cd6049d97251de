# An upgrade used up a finished run's patience

**How it showed.** In the simulator, both holders of a piece ran the old build for 80 s, and were then down for 30 s. The run was stopped for missing pieces,
though its patience was 60 s.

**The cause.** The patience ran while the holders [were up on another build](upgrade-stops-finished-runs.md), so none was left for their restart.

**The fix.** Such a holder is waited for until the run's patience has passed since its last greeting.

**The test.** `holders_that_are_upgraded_last_have_the_runs_patience_to_come_back` in `testing/simulator/tests/sim/upgrades.rs`.

**The cost.** None.

**Tried against it.** By reading only. A holder that never returns still stops the run, one patience after its last greeting, and one that
returns on this build is no longer excused. No hole was found.
