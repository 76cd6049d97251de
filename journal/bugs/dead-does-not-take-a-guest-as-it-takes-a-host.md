# `--dead` did not take a guest as it takes a host

**Who found it.** Independent testing of clients' histories.

**How it showed.** A guest that was named without its port was passed over. One that was named beside most of the hosts had the command refused.

**The cause.** Names were matched only against the hosts.

**The fix.** They are matched in the same way against the guests that the agent's catalog knows. A guest that still answers is refused, as a host is.

**The test.** `test_a_guest_is_declared_dead_without_its_port_and_beside_most_of_the_hosts` in `testing/operations/test_generations.py`.

**The cost.** None seen.
