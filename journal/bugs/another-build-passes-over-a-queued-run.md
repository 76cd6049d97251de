# Another build repaired the wrong checkpoint of a queued run

**How it showed.** In seed 85053038 a queued run was catching up while another build held office. Its repair wrote a manifest of the model's start, and left the checkpoint short of copies (G9, G24).

**The cause.** The repair of a queued run chose only among the checkpoints that its own build could load, though it loads nothing.

**The fix.** It also chooses among those of the build that saved what the run offers.

**The test.** `another_build_keeps_the_checkpoint_that_a_queued_run_offers` in `crates/engine/coordinator/src/recovery/base/tests.rs`, and the kept case `queued-run-is-repaired-by-another-build`.

**The cost.** None.

**Tried against it.** Its kept case held in [the variants of waiting runs](waiting-run-holds-the-queue.md).
