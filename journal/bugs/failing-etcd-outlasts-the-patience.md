# A run never stopped while etcd kept failing

**Found by** independent testing of clients' records against the promises.

**How it showed.** One of two machines died, and etcd stalled for 1.5 s in every five. With a patience of 3 s, the run was still running after 45 s.

**The cause.** A coordinator that heard few hosts waited for 9 s with no failed request. And if a long stall put it out of office, its next term began the patience again.

**The fix.** It waits for 9 s of a working register in all, and not at all if the other machines are fewer than the copies. A process remembers its runs' shortages through a loss of the register.

**The tests.** `a_coordinator_that_hears_few_hosts_keeps_to_its_patience_while_the_register_fails` in `testing/simulator/tests/sim/patience.rs`, which was expected to fail. The kept case `cut-off-while-the-register-fails` still has no false stop.

**The cost.** While a machine is missing, a successor stops no run for a shortage in its first 6 s. Another process that takes office still begins the patience again.
