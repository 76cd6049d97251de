# A recomputation deleted a published tail while its manifest was away

**How it showed.** In seed 84018600 no disk in reach had the published manifest, and the run was recomputed. A machine deleted a tail that this manifest lists.

**The cause.** [The earlier fix](recompute-deletes-saved-tail.md) spared old tails only if the epoch had found a further manifest, or the run was catching up.

**The fix.** They are also spared while the record's checkpoint is further on.

**The test.** The kept case `recompute-while-the-published-manifest-is-away`.

**The cost.** A few old tails stay until the run has caught up.

**Tried against it.** Reading found no hole. The kept case broke no promise in 500 attempts, and with the fix undone it failed in six of the first eight.
On real agents, a run's last manifest and its state were deleted and an early manifest was put back. The old tail stayed until the recomputation had passed it, and the
digests were right. But that script passes without the fix too, so it does not reach the bug.
