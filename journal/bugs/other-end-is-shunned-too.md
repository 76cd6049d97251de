# A fit machine is shunned along with a filtered relay

This bug is open, and no fix has been tried. It was found in variants of [a kept case](cured-machines-failures-still-count.md), and `442a910` has it too. It costs only time.

**How it shows.** After a series of failures, one machine's relay is filtered, and it fails to dial a fit one. The run goes on without either, until the fit one is given another try.

**The cause.** A dial takes long to fail, so one end is shunned at once. That is the machine that was dialled, unless the dialler has tried several and reached none. The verdict stands when a later dial shows up the other end.

**The test.** `a_run_keeps_a_fit_machine_that_a_filtered_one_failed_to_dial`, in `testing/simulator/tests/sim/known_bugs.rs`, is expected to fail.
