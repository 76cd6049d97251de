# `retire --all-down` trusted a replaced coordinator, and split the cluster

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** For six seconds after it was cut off, a coordinator told `GET /cluster` that the healthy majority was down. `retire --all-down` retired those hosts, and the lone one formed a second etcd.

**The cause.** The answer came from the coordinator's memory, with no read of the record.

**The fix.** The agent takes its view, then reads the record, and answers only if that still has its term. The attendance that `adopt` and `drain` go by is taken in the same way.

**The test.** `test_a_coordinator_that_cannot_read_the_record_calls_no_machine_down` in `testing/operations/test_orders.py`.

**The cost.** One read of the record for each such request. `tidewarp cluster` gives no view from the moment that etcd fails, where it gave a stale one for a few seconds.
