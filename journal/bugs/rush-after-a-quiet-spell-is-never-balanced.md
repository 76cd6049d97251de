# A rush after a quiet spell was never balanced

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** After six quiet hours no LP moved again, and a worker reached 1,005 MiB on a budget of 64 beside three idle ones.

**The cause.** A large plan waited until GVT had reached the furthest worker's horizon. In the quiet hours the step had grown, so the idle workers were at the run's end. Nothing was measured while a plan waited.

**The fix.** The wait lasts half a second at most, and measurements go on if moves are held up.

**The test.** `moves_wait_neither_for_a_distant_worker_nor_for_a_long_tick` in `crates/engine/coordinator/src/rounds_tests.rs`.

**The cost.** A move that has waited in vain takes its tiles' history along.
