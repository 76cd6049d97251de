# A recomputation deleted a published tail while its manifest was away

**How it showed.** In seed 84018600 no disk in reach had the published manifest, and the run was recomputed. A machine deleted a tail that this manifest lists.

**The cause.** [The earlier fix](recompute-deletes-saved-tail.md) spared old tails only if the epoch had found a further manifest, or the run was catching up.

**The fix.** They are also spared while the record's checkpoint is further on.

**The test.** The kept case `recompute-while-the-published-manifest-is-away`.

**The cost.** A few old tails stay until the run has caught up.
