# A stopped run could take up a checkpoint that had only been restated

**How it showed.** By reading [an earlier fix](cancel-overtakes-a-restated-checkpoint.md). If only the opening manifest that restated an unpublished checkpoint was in reach, a cancelled run that was
catching up took it for an earlier record's, and gained rows.

**The cause.** Only the manifest that made a checkpoint showed under which record that was.

**The fix.** An opening manifest passes it on, in `restated_from`.

**The test.** `a_stopped_run_takes_up_a_restated_checkpoint_only_if_an_earlier_record_made_it` in `crates/engine/coordinator/src/recovery/base/tests.rs`.

**The cost.** One more field in a manifest, which earlier builds pass over.

**Tried against it.** At `442a910`, 571 variants of `cancel-overtakes-a-restated-checkpoint` and `unpublished-restatement` had up to three more cancels, resumptions, new records, absences, old disks or other builds.
None broke a promise.
