# A run in a long tick did not give way to an urgent one

**Who found it.** Independent testing of the engine.

**How it showed.** An urgent run that needs under a second took 37 s, behind a low run with one long tick.

**The cause.** An epoch that winds down stopped no earlier than the tick after GVT, and ended only with a new cut. A drain waited in the same way.

**The fix.** After two seconds, a run for which another run or a drain is waiting stops at GVT itself. If that is saved already, the epoch ends with no cut. If a worker answers no poll for two seconds, as in a long call, no cut can be made, and a run that must give way does so without one. The urgent run now takes 3 s.

**The tests.** `a_run_gives_way_in_the_midst_of_a_long_tick` and `a_run_gives_way_in_the_midst_of_a_long_call` in `testing/simulator/tests/sim/priorities.rs`.

**The cost.** The work of the tick under way is done again later. After a long call, so is all the work since the last checkpoint.
