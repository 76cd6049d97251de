# A cut that had healed ended a later epoch

**Who found it.** A reading of the links' timeouts, while [timing recoveries](../cheap-faults.md).

**How it showed.** One machine of ten was cut off for 5.3 s while rows were on their way. It rejoined, and 1.3 s later that epoch ended, because "its link broke". That happened in one try of three.

**The cause.** TCP doubles its wait before each new try. After a try at about 5 s the next was due at 10, but the lane's patience ran out at 8. Until then the link carried nothing, though the network was well.
The probes before a join use the other lane.

| option | why not |
|---|---|
| Close links that stand still, when an agent leaves an epoch | A link that is only slow would fail other runs |
| Retire the links to a machine that was given up, as to one that has restarted | Each link would have to know which epochs it had carried |
| **Have TCP try at least once a second** | Built |

**The test.** `a_cut_that_has_healed_breaks_no_connection_later` in `crates/cluster/node/src/transport/net.rs`.

**The cost.** A packet each second on a link that is cut. Linux before 6.15 lacks the option, and behaves as before.
