# A failing register put off a stop for as long as it failed

What this entry leaves open [has been mended since](failing-etcd-outlasts-the-patience.md).

**How it showed.** In the simulator, a run with a patience of 3 s lacked a machine for a minute, while half of the requests to the register failed. It never stopped, though at most 15 s more are promised (C27).

**The cause.** A coordinator waits while its office is contested, and each failed request counted as a contest.

**The fix.** A coordinator that hears most hosts waits 15 s more at most.

**The test.** `a_register_that_keeps_failing_does_not_put_off_a_stop_for_ever` in `testing/simulator/tests/sim/blame.rs`.

**The cost.** None seen.

**What is open, and cannot be mended.** One that hears half of the hosts or fewer still waits while the register fails. It gets the same messages whether the others are dead, or are well and cannot get their
challenge through, and in the second case a stop would be false (G37). The limit was tried there too, and the kept case `cut-off-while-the-register-fails` then had a false stop.
`a_coordinator_that_hears_few_hosts_keeps_to_its_patience_while_the_register_fails`, among the simulator's tests, was expected to fail while the bug was open.

**Tried against it.** 262 variants of kept cases of relays, pauses and a failing register had up to three more faults, among them filtered relays, pauses, deadly runs and a failing register. All kept the promises, at `0fa4726`. None was made to outlast the patience on purpose.
