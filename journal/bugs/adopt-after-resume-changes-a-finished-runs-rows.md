# `resume` and then `adopt` changed a finished run's rows

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After an upgrade, `resume` submitted a run anew under its old id, with the present rules. `adopt` then linked the old run's files in, and the next repair replaced about 19 of 30 parts.

**The cause.** Two runs with one id and one scenario were taken for one. A repair chose the final manifest with the highest epoch.

**The fix.** Each holder compares the old folder's manifests with the published one, and a run that differs keeps out as "its id is taken". No epoch starts from a manifest that contradicts the published one. `salvage` prefers the later submission, and mixes in no manifest that contradicts it.

**The test.** `a_namesake_is_taken_in_only_if_its_rows_cannot_differ` in `crates/cluster/node/src/saved/adoption_tests.rs`, and `no_checkpoint_is_taken_that_contradicts_the_published_one` in `crates/engine/coordinator/src/recovery/base/tests.rs`.

**The cost.** `adopt` exits with 1 for such a run.

**What is left.** Where `9ef12375` has mixed two such runs already, a repair can tell them apart only while the published manifest is in reach.
