# A run on few of many machines tried every relay in turn

**How it showed.** With ten relays of twelve filtered, a simulated run on two machines stalled for minutes.

**The cause.** Only machines with workers have a relay. So a failed dial [told of those alone](several-unreachable-relays-stall-a-run.md), and the next epoch
tried the next machine, at 9 s for each.

**The fix.** When a dial has failed, or channels break in a second epoch in a row as they do if dials are refused, and some members have no workers, each of those listens where its relay would, and the coordinator dials them all
before it ends the epoch (`relay_check.rs`). Those that take no connection within 3 s are shunned with the rest. If the coordinator reaches no other machine at
all, the fault may be its own, and it accuses nobody.

**The tests.** `a_run_on_two_machines_soon_finds_two_relays_that_can_be_reached` and the test after it, in `testing/simulator/tests/sim/blame.rs`.
With twelve real agents and ten ports filtered, a run on two got going after 13 s if packets were dropped, and after 7 s if connections were reset. The simulator has only the first
kind of filter. Seeds 120,000,000 to 120,002,999 passed.

**The cost.** Two new messages, which only agents of the same build read. Such a failure lasts up to 3 s longer, if one of those machines cannot be reached.
Only the way from the coordinator is tried, so a filter that lets it through and stops others is still found by trying.

**Tried against it.** 262 variants of kept cases of relays, pauses and a failing register had up to three more faults, among them filtered relays, pauses, deadly runs and a failing register. All kept the promises, at `0fa4726`. No real port was filtered.
