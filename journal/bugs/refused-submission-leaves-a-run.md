# A refused submission left a run

**Found by** independent testing of clients' histories.

**How it showed.** A cancel came as the run was being saved. The submission got 410, and the run was listed.

**Cause.** A job that ended refused all who waited for it, even once the run had its entry.

**Fix.** A submission that has its entry is confirmed.

**Test.** `a_submission_that_has_its_entry_is_not_refused_for_a_cancel` in `crates/engine/coordinator/src/commands/tests.rs`.

**Cost.** None.
