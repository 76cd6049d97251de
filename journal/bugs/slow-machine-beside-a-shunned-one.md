# A slow machine beside a shunned one ended every epoch

**How it showed.** In seed 24191 one machine of four was starved and another killed the run's workers. The run saved nothing while both lasted.

**The cause.** The [shunned](half-the-machines-kill-workers.md) machine counted as slow, so the slow were many, and the starved one was given work. Among the
epoch's three members it was one of few, so it was left out, which ended the epoch.

**The fix.** A shunned machine does not count as slow.

**The tests.** `one_machine_is_starved_and_another_kills_a_runs_workers` in `testing/simulator/tests/sim/blame.rs`.

**The cost.** None.

**Tried against it.** Seven plans for the simulator had three to five machines, two starved or two shunned, a filtered relay or failing trials as the other fault, the
faults in the other order, and both on one machine. With eight seeds each, no run stalled or stopped.
