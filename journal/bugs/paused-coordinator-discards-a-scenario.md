# A coordinator that had been paused removed its copy of a run's scenario

**How it showed.** In seed 130601741 a coordinator was paused in mid-submission, and its successor ran the run. It woke, obeyed a cancel that had been waiting, and removed its own copy of the scenario. No manifest named that copy, so nothing was lost.

**The cause.** A cancel ordered the removal at once, before the coordinator had looked whether it still held office.

**The fix.** The order goes out with the coordinator's next step, which waits for that look.

**The test.** The kept case `paused-coordinator-obeys-a-cancel`.

**The cost.** None.

**Tried against it.** At `442a910`, 162 variants of the kept case had up to three more pauses, cuts, cancels, deletions or new records. None broke a promise.
