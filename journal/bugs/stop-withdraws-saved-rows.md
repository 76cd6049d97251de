# A stop took back rows that a new record had saved

**How it showed.** By reading. A run that was catching up lost a checkpoint that the present record had saved, went back to an earlier one, and was then stopped. It offered fewer rows
than before (G23). The page of guarantees had been reworded to allow that.

**The cause.** The entry kept its checkpoint only while the run was going.

**The fix.** It keeps whatever the present record has saved, stopped or not. The promise is again as narrow as it was.

**The test.** `a_stop_takes_back_only_rows_that_the_record_had_merely_found` in `crates/engine/coordinator/src/record/tests.rs`. The simulator's `check_rows_stay` now watches stopped runs too.

**The cost.** While that checkpoint's manifest is out of reach, the stopped run's readers get 503, and not the earlier rows. That is so for any other run too.

**Tried against it.** At `442a910`, 676 variants of three kept cases of broken and unreachable checkpoints had up to three more cancels, resumptions, new records, power cuts, or old or empty disks.
None broke a promise. The very story was not brought about with real agents.
