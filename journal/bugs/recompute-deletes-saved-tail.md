# Recomputing deleted a saved tail

**How it showed.** After `resume --recompute`, rows that had been saved were gone from every disk, under a GVT that stayed published.

**The cause.** Tidying deleted a piece by the time of its cut, and a tail that gains no rows keeps the name of an old cut while later
checkpoints list it.

**The fix.** Tidying spares all that a manifest which is further on lists, and all that one which cannot be read might list. A disk may have
lost that manifest, so while a run is recomputed or catches up, no tail of an earlier epoch is deleted at all.

**The tests.** `a_run_that_has_gone_back_spares_the_old_tail_of_a_checkpoint_that_is_further_on` in
`crates/engine/agent/src/task/tests.rs`. The simulator's checker now protects what every run has published, and not only what was last
saved.

**The cost.** A few more tails stay on the disks until the run has caught up.

**Tried against it.** With real processes, a run was recomputed while it caught up after a power cut, with its state gone and its manifest
left on one disk of three. It passed the tail's time and was cancelled. The tail kept both copies, and all 51,279 rows were read.
