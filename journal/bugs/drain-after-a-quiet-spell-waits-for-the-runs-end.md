# A drain after a quiet spell waited for the run's end

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** `drain` had not returned after 60 s and 60 checkpoints.

**The cause.** An epoch wound down at the furthest worker's horizon, which lay past all the work that was left.

**The fix.** After two seconds the last cut is made where GVT then is.

**The test.** `an_epoch_winds_down_though_a_worker_has_run_to_the_end` in `crates/engine/coordinator/src/rounds_tests.rs`.

**The cost.** In that case the speculation past the cut is run again.
