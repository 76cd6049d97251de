# Drain releases a returned machine with the only copies

**Found by** independent testing of the operator's tools.

**How it showed.** Machines that had been off were released before their parts were copied.

**The cause.** Only a machine with the latest manifest counted as needed.

**The fix.** While a run is short, a machine is released only once an epoch has searched its disk. See [one-account.md](../one-account.md).

**The test.** `machines_that_return_with_the_only_copies_are_released_once_those_are_copied` in `testing/simulator/tests/sim/offered.rs` covers the case, but passes on `9ef12375` too. The reproducer on real agents showed the bug there, and no longer does.

**The cost.** One repair for each run with lost pieces.
