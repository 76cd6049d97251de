# A guest that was up could be declared dead

**Who found it.** A test of the project, which failed when it happened to ask that guest.

**How it showed.** `POST /dead` got 204 from the very machine that it named.

**The cause.** Only the agent that was asked looked for signs of life, and only among the guests that it knew.

**The fix.** An agent refuses its own name, and the coordinator asks the guests too.

**The test.** `test_a_guest_is_declared_dead_without_its_port_and_beside_most_of_the_hosts` now asks every machine.

**The cost.** A declaration can take a second longer.
