# A run stopped before it had found the machines that did not kill its workers

**How it showed.** Ten simulated machines of twelve killed a run's workers, and it stopped for repeated failures beside the two good ones.

**The cause.** An epoch ended at its first death, so one machine was blamed in each, and each needed three. Only the first three that were
[shunned](workers-that-die-slowly-are-never-left-out.md) excused failures.

**The fix.** When a worker dies in an epoch that follows a failure and has saved nothing new, the other machines have half a second to tell of theirs.
From the seventh failure in a row, one is enough to shun a machine, and the first 32 that are shunned excuse failures. If the run then lacks memory,
its patience is not used up while it takes them back one by one.

**The tests.** `two_good_machines_of_twelve_are_enough` and `two_good_machines_of_sixty_are_enough` in `testing/simulator/tests/sim/blame.rs`.
In 400 further plans, of 3 to 20 machines, up to all but `--copies` killed workers, failed reads or had filtered relays, and no run stopped or stalled.
No test has the lack of memory.

**The cost.** Each such epoch lasts half a second longer. On a large cluster, a run that is itself at fault is tried up to about 25 more times before it stops.
A run that fails on over 40 machines, strictly one after another and with no checkpoint between, is taken to be at fault itself.

**Tried against it.** In 71 simulated plans of 4 to 10 machines, up to all but two killed workers, failed reads or had filtered relays, and those two had passing faults of up to 9 s.
Every run finished, and none stalled or stopped without cause. Nothing checked which machines were shunned.
