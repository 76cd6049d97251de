# Clones gave a steady road another place's peak

**Who found it.** Independent testing of the change that restored clones' peaks, which had caused it.

**How it showed.** A widening saved 169 hours on clones, and 0.3 on all the trips.

**The cause.** One warp of time squeezed a crowd's clones back together, and everyone else's with them.

**The fix.** Busy pairs and sparse ones each have their own. It saves 0.4 to 0.6. A steady flow that is itself made of sparse pairs is still warped
with such a crowd.

**The test.** `a_crowd_of_sparse_pairs_gives_a_steady_road_no_peak`, in the import's `recovering.rs`.

**The cost.** None.
