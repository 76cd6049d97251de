# An old manifest lifted a hold for good

**Found by** independent testing of saving.

**How it showed.** The disk with the hold booted a few seconds late. Later `--keep` deleted the run.

**Cause.** A repair took the hold from the latest manifest, which restated an old one.

**Fix.** The entry decides, and holds merge as cancels do ([order-of-cancels.md](../order-of-cancels.md)).

**Test.** `a_hold_outlasts_a_later_decision_that_did_not_know_of_it` in `crates/engine/coordinator/src/census/tests.rs`.

**Cost.** A release that had not heard of the hold must be given again.
