# A stopped run lost the copies that a resumption had asked for

**How it showed.** In the simulator, a run was resumed with three copies while half of its machines were away, and cancelled. Then only those machines were
up, and a repair put it back to two copies for good. By reading, so could any epoch of a run that was being recomputed.

**The cause.** The [earlier fix](older-manifest-undoes-copies.md) did not reach a stopped run. And it compared the manifest that the entry offers, which stays
an old one during a recomputation.

**The fix.** A stopped run's repair takes the number in the same way, and the last manifest that the record has accounted for is compared too.

**The tests.** `a_cancelled_run_keeps_the_copies_that_it_was_last_resumed_with` in `testing/simulator/tests/sim/orders.rs`, and
`a_recomputation_keeps_the_copies_that_it_asked_for` in `crates/engine/coordinator/src/recovery/findings.rs`.

**The cost.** None.

**Tried against it.** By reading only, for a cancel after a resumption with more or fewer copies, and for a recomputation. No hole was found.
