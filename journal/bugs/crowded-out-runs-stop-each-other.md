# Runs that had waited for memory stopped each other

**How it showed.** In the simulator, four runs each fitted alone, and no two fitted together. One was stopped, having "failed again and again" for want of memory.

**The cause.** A run [went back to the queue](overlapping-runs-exhaust-a-machine.md) only once for each checkpoint. Those that had waited for the same run
were started side by side, and then neither could give way.

**The fix.** A run gives way as often as it keeps failing beside others. It waits until those have really ended, and not only come back to the queue, so each
wait leaves fewer to compete.

**The test.** `several_runs_that_each_need_all_the_memory_take_turns` in `testing/simulator/tests/sim/blame.rs`.

**The cost.** A run that is too large by itself stops only once it has failed alone. It is [sure to get that try](crowded-out-run-waits-for-ever.md).

**Tried against it.** By reading only. Two runs cannot wait for each other, since one has left its machines before the next is looked at.
A wait ends if the other run is cancelled, stopped or deleted, and no queued run waits behind one that is held back. No hole was found.
