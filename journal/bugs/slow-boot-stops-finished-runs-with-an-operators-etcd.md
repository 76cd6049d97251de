# With an operator's etcd, a slow boot stopped finished runs

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The power was cut, and two machines of six booted 40 s late. All four finished runs were shown as stopped meanwhile.

**The cause.** Only the census of a new record named the machines to wait for, and this record had outlasted the power cut.

**The fix.** The agents themselves show that all of them have been started again: see [the one rule](../awaiting-holders.md).

**The test.** `no_slow_boot_stops_a_finished_run_whatever_else_happens_meanwhile` in `testing/simulator/tests/sim/slow_boots.rs`, and `test_a_finished_run_names_the_holders_that_it_awaits_after_a_power_cut`.

**The cost.** One more field in each heartbeat.
