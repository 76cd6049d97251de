# A fit machine is left out along with those whose relays are filtered

This bug is open, and no fix has been tried. It was found in variants of [a kept case](cured-machines-failures-still-count.md), and `442a910` has it too. It costs only time.

**How it shows.** After a series of failures, the relays of two machines of six are filtered. The run goes on with three, where it had been given four.

**The likely cause,** which was not confirmed. A machine whose dials reach nobody gets a strike too, since the fault may be its own, and those add up.

**The test.** `a_run_keeps_its_fit_machines_while_relays_are_filtered`, among the simulator's tests, was expected to fail while the bug was open.

**Mended since.** Relays [have no ports of their own](../relay.md#one-port).
