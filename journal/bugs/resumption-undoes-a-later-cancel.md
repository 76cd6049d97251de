# An earlier resumption undid a later cancel

**How it showed.** After two losses of etcd a cancelled run went again, with every disk heard. Seed 70004937 was the same.

**The cause.** The census compared the epochs of decisions that different records had made, and those numbers say nothing of which came
first.

**The fix.** Each run's entry and manifests keep its cancels: for each record, the last that was made and the last that is lifted. A
resumption lifts those that it is known to follow, the sets are merged wherever they meet, and any cancel that is left wins.

**The tests.** `a_cancel_overrules_any_resumption_that_is_not_known_to_follow_it` in
`crates/engine/coordinator/src/census/tests.rs`, the tests in `crates/engine/checkpoint/src/cancels.rs`, and the kept case
`cancelled-run-goes-again`.

**The cost.** The record has a version 3, written once a run has been cancelled or resumed, and manifests have one more field. Where the
order cannot be known, a run needs one more `resume`. Manifests of earlier builds are still ordered by their epochs.

**Tried against it.** Several hundred simulated plans that mixed cancels, resumptions, late copies, read errors and lost records undid no
cancel. A run that the earlier build had cancelled stayed so through an upgrade, was resumed and cancelled, and stayed cancelled through a
downgrade and another upgrade, each with a new record. The earlier build refuses a record of version 3, and says so. Reading found that
[crossed cancels could hide a run](crossed-cancels-hide-a-run.md). Seed 92005214 reached the case in which one more `resume` is needed,
which the checker does not allow.
