# A machine whose workers died slowly was never left out

**How it showed.** Every worker on one machine of five was killed after 6 s, and the run stopped.

**The cause.** An agent forgot its workers' deaths after 5 s.

**The fix.** The coordinator counts them for each run, since that run's last checkpoint. After three the machine is *shunned*: that run does
without it if it can. It is tried again 5 s after the next checkpoint, and after twice as long at each relapse. Fewer than half of the
machines are ever shunned.

**The tests.** The tests in `crates/engine/protocol/src/coordinator/suspects.rs`, and `testing/simulator/tests/sim/blame.rs`. One seed in
twelve draws such a machine or a filtered relay.

**The cost.** Each run finds such a machine for itself, at the price of three epochs, and so does each new coordinator.
