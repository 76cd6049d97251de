# A storm of short delays made a run crawl

**Who found it.** Independent testing of the engine, with a model of its own.

**How it showed.** The model's delays are about a second, but under a millisecond for a while. Over 99.8% of the work was then undone, and a run that takes 0.4 s sequentially took minutes.

**The cause.** The step never went below 1/64 of the typical delay. That floor was there to stop a collapse whose real cause, counting old work against a new step, had since been mended.

**The fix.** The floor is gone. A step is shortened for as long as it wastes more than an event for each worker. If most work is undone and GVT has not got through a quarter of a step in the time that a step may take, the step is cut to what GVT did get through. A step that wastes next to nothing doubles, so it comes back as quickly. See [the design](../first-claim.md).

**The tests.** `the_step_follows_a_storm_far_below_the_typical_delay_and_comes_back` in `crates/engine/coordinator/src/pace.rs`, and `a_run_gets_over_a_storm_of_short_delays` in `testing/simulator/tests/sim/collapse.rs`.

**The cost.** None was seen. The reproducer now finishes, and 77% of its work commits.
