# A run stopped when half of the machines killed its workers

**How it showed.** Every worker on two machines of four was killed after 3 s. The run stopped after 67 s, beside two healthy machines.

**The cause.** Fewer than half of the machines could be [shunned](workers-that-die-slowly-are-never-left-out.md), and those counted as slow,
which stay if they are many.

**The fix.** All are left out, if the rest are enough for the run's copies. The same run then saved a checkpoint after 26 s.

**The tests.** `most_machines_kill_a_runs_workers_and_the_rest_are_enough` in `testing/simulator/tests/sim/blame.rs`.

**The cost.** A run that is itself at fault may be tried on fewer machines before it stops.

**Tried against it.** Simulated clusters of four to nine machines, some with zones or three copies, had up to all but `--copies` of them at fault.
With doomed workers 59 plans of 60 went on. In the other, seven machines of nine were doomed, and a patience of 3 s ran out: only three shunned machines
excuse failures. With read errors, or mixed faults, all 120 kept the promises. With filtered relays 17 of 60 stalled for over 40 s, some with two of four.
Seed 24191 found that [one slow machine beside a shunned one](slow-machine-beside-a-shunned-one.md) ended every epoch.

[That stop](many-machines-kill-workers.md) and [those stalls](several-unreachable-relays-stall-a-run.md) have since been mended.
