# A run on overloaded cores kept restarting

**Found by** an outside check of drains, and reproduced by independent testing under stress.

**How it showed.** Six agents with 48 workers shared a core with 30 busy programs. The run restarted six times in 100 s.

**The cause.** A worker whose processor time had not grown in 0.6 s was frozen, though it was in line for a core. A machine whose trial got little time was sick, though all were alike. The worker timeout counted waits for a core.

**The fix.** A runnable worker is replaced only if a trial does far better at the same time, and a machine is starved only if another does. The timeout leaves out waits for a core. The same load now causes no restart. [The design](../slow-is-not-dead.md).

**The tests.** `where_every_core_is_overloaded_nobody_is_sick_and_nothing_restarts` in `testing/simulator/tests/sim/patience.rs`, and `the_worker_timeout_does_not_count_waits_for_a_core` in `crates/engine/agent/src/silence_tests.rs`.

**The cost.** A starved machine takes one more trial, up to 0.8 s, to find. A handler that loops for ever on a tenth of a core is given ten times as long. A worker that waits for a disk has the whole timeout, where it had a second.
