# A run that was catching up gained rows after a cancel

**How it showed.** In seed 84009474 an epoch was taking up a checkpoint that had never been published, when the run was cancelled. The repair then published it.

**The cause.** While a run caught up, any opening manifest was taken to restate what an earlier record might have published.

**The fix.** Not if a manifest in reach shows that the present record made that checkpoint. The simulator's `must_wait` follows the same rule, where it used to demand the bug.

**The test.** The kept case `cancel-overtakes-a-restated-checkpoint`.

**The cost.** None.
