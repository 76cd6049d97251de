# Several relays that could not be reached stalled a run for minutes

**How it showed.** With four relays of eight filtered, a real run got going after 50 s, and simulated ones later still. In seed 85042542 one filtered relay
cost a run on two machines three epochs of 8 s.

**The cause.** A dial takes 8 s to fail. Each epoch named [one machine](one-unreachable-relay-stops-every-run.md), it took two to shun it, and the
machines that had dialled gathered blame too.

**The fix.** A relay whose dial has failed for half of its time dials every other relay of the epoch. When it gives up, it names all that took no
connection, and says whether it has reached any. Those machines are shunned at once, or the dialler is if it has tried several and reached none.
The coordinator waits half a second for other such reports. The real run now got going after 11 s, on the four good machines.

A first version also named machines that had taken a connection and not greeted. With real processes it left out two good ones, which were
waiting for answers to their own dials. The simulator has no such handshake.

**The tests.** `half_of_the_relays_cannot_be_reached` in `testing/simulator/tests/sim/blame.rs`, the kept case `allotment-has-a-filtered-relay`,
and unit tests of the relay, its sockets and `suspects.rs`.

**The cost.** A heartbeat has a new kind of trouble, which only agents of the same build read. A relay with a failing dial opens a connection to every other.

A run that uses few of many machines [needed a further fix](run-on-few-machines-tries-every-relay.md).

**Tried against it.** It held in [plans that mix such relays with other faults](many-machines-kill-workers.md).
