# A drained guest was awaited after a power cut

**Who found it.** Independent testing of the census.

**How it showed.** The power was cut just after a guest's drain got 204. The list of runs then stayed incomplete, in two tries of four.

**The cause.** The verdict went out in the same step that wrote the guest off, before the register or any disk had that.

**The fix.** The drain waits until the hosts' disks have the departure, by the same rule as a command does.

**The test.** `a_guest_is_drained_only_once_most_hosts_have_saved_that_it_leaves` in `crates/engine/coordinator/src/commands/tests.rs`.

**The cost.** A guest's drain takes a heartbeat or two longer.
