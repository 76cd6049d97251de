# A backup that was taken after an ordinary stop hid later runs

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The agents were stopped with SIGTERM and backed up. When the hosts were later restored, their list of runs passed for complete before the other machines had booted.

**The cause.** The drain at a SIGTERM wrote the machine off, just as `tidewarp drain` does. So the backup said that the other machines had left for good.

**The fix.** A drain says whether an operator asked for it, and only such a drain writes the machine off. To tell operators to use SIGKILL before a backup would have left the ordinary way unsafe.

**The test.** `test_a_machine_that_was_only_stopped_is_awaited_by_hosts_that_are_restored_and_a_drained_one_is_not` in `testing/operations/test_orders.py`, and `a_guest_that_is_only_being_stopped_still_belongs` in the coordinator.

**The cost.** A machine that ends by SIGTERM and never returns is shown as down, and is awaited after a power cut, until it is retired. Backups that an earlier release's agents left still say that those machines are gone.
