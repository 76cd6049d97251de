# Clones gave sparse pairs another place's peak

**Who found it.** Independent testing of the traffic model.

**How it showed.** A widening saved about 200 hours on clones, and 5.2 on all the trips.

**The cause.** All sparse pairs shared one warp of time.

**The fix.** A clone leaves in its own trip's period. [The design](../imports-without-guesses.md) has the reasons.

**The test.** `every_pairs_clones_keep_its_own_quarters_whatever_leaves_elsewhere`, in the import's tests.

**The cost.** A sparse pair's clones are closer together, so less of a sample's chance is smoothed away.
