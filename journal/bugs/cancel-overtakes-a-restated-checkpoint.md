# A run that was catching up gained rows after a cancel

**How it showed.** In seed 84009474 an epoch was taking up a checkpoint that had never been published, when the run was cancelled. The repair then published it.

**The cause.** While a run caught up, any opening manifest was taken to restate what an earlier record might have published.

**The fix.** Not if a manifest in reach shows that the present record made that checkpoint. The simulator's `must_wait` follows the same rule, where it used to demand the bug.

**The test.** The kept case `cancel-overtakes-a-restated-checkpoint`.

**The cost.** None.

**Tried against it.** The kept case broke no promise in 500 attempts, and with the fix undone it failed in two of the first eight. On real agents, a run that was catching up
lost a worker and was cancelled up to 0.2 s later, 70 times, and never gained a row. Reading leaves one gap, which was not brought about: if only the restating
manifest is in reach, and not the one that made the checkpoint, it is still taken up. That [has since been mended](restated-checkpoint-hides-its-maker.md).
