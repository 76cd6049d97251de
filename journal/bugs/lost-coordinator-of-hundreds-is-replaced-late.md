# A lost coordinator of hundreds of machines was replaced only after seconds

**Who found it.** The simulator.

**How it showed.** The next epoch began 2.7 s after the coordinator of 300 machines had lost its power, and 5.5 s with 600. One that was cut off from the rest, but not from etcd, held the run until the cut healed.

**The cause.** Every agent's patience was stretched with the interval between its heartbeats. Why the cut-off coordinator kept its office was not traced.

**The fix.** Three [deputies](../cheap-faults.md#deputies) keep a small cluster's pace.

**The test.** `a_lost_coordinator_of_three_hundred_machines_is_replaced_as_soon_as_any_other` in `testing/simulator/tests/sim/many_machines.rs`.

**The cost.** Up to 30 more heartbeats a second. A coordinator that stands still for over half a second in mid-run may now be replaced, as in a small cluster.
