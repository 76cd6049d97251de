# A worker over half full spent its time being weighed

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** A run of 12 s was at 15% after 73 s, once its 12 million LPs took over 55% of the budget.

**The cause.** Each measurement then walked all the LPs, and the next was due 150 ms after the last had begun.

**The fix.** The sums of the queues replace that walk. Pending events are still read, so workers are left four times as long to work as a measurement took, up to two seconds.

**The test.** `slow_measurements_leave_most_of_the_time_for_work` in `crates/engine/coordinator/src/rounds_tests.rs`.

**The cost.** Where rounds take over 30 ms, the balancer plans less often.
