# State that grew in one tick was never shed

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** A worker reached 550 MiB on a budget of 64, and the run neither moved a tile nor stopped.

**The cause.** Moves waited while GVT stood, measurements waited for the moves, and events at GVT always ran. What they had sent, or pushed with history, was also left out of the state as speculation.

**The fix.** Work at GVT counts as state. Only churn waits for GVT to move. A worker past 80% stops after each further tenth of its budget until it has been measured.

**The test.** `a_state_that_outgrows_the_budget_in_one_tick_is_measured_in_time` in `testing/simulator/tests/limits/state.rs`, and `memory_is_measured_though_a_tile_is_slow_to_leave` in `crates/engine/coordinator/src/rounds_tests.rs`.

**The cost.** Such a worker waits about 150 ms for each tenth.
