# A machine whose workers died slowly was never left out

**How it showed.** Every worker on one machine of five was killed after 6 s, and the run stopped.

**The cause.** An agent forgot its workers' deaths after 5 s.

**The fix.** The coordinator counts them for each run, since that run's last checkpoint. After three the machine is *shunned*: that run does
without it if it can. It is tried again 5 s after the next checkpoint, and after twice as long at each relapse. If too few would be
left for the copies, fewer than half of the machines are shunned.

**The tests.** The tests in `crates/engine/coordinator/src/placement/suspects.rs`, and `testing/simulator/tests/sim/blame.rs`. One seed in
twelve draws such a machine or a filtered relay.

**The cost.** Each run finds such a machine for itself, at the price of three epochs, and so does each new coordinator.

**Tried against it.** A real run went on with two such machines of five, the coordinator among them, and a simulated one with eight of
twenty. Two of four [stopped it](half-the-machines-kill-workers.md). Three of several hundred simulated plans in which machine after machine
kills workers still stop a run that could go on. By reading, a machine that has healed stays shunned until the next checkpoint.
