# A deletion confirmed a submission of its run

**How it showed.** In a variant of a simulated case, a repeated submission was waiting for the disks when its run was deleted. It was acknowledged, though no disk had the run (G26).

**The cause.** A confirmation did not know which command it was for, and took the tombstones for its proof.

**The fix.** Any but a deletion's is refused as deleted.

**The test.** `a_submission_that_waits_for_the_disks_is_not_confirmed_by_its_runs_deletion` in `crates/engine/coordinator/src/commands/tests.rs`.

**The cost.** None.

**Tried against it.** About 60 variants of the simulated case had up to three more faults, among them deletions, cancels, slow disks and lost records. None broke a promise about acknowledgements. Seven ended early at the
check of [waiting runs](waiting-run-holds-back-the-crowded-out.md), since that case is short of memory.
