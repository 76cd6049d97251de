# Traffic elsewhere hides a rush on a bridge

Independent testing of the fix for clones found it, and `9ef12375` has it too.

**How it shows.** A rush of ten minutes between scattered places crosses one bridge. With steady traffic on another road, its widening saves 0.3 hours on clones of a sample, and not 50.

**The cause.** No origin or destination shows the rush, and nor does the total.

**What was tried.** [Always to keep five minutes](../imports-without-guesses.md#clones) keeps any rush, but made a steady road's saving 14 times too large.

**The fix.** [Each seed draws the changes of rate on each link](../what-a-sample-cannot-tell.md#clones), and a verdict that the sample cannot bear is withheld.

**The test.** `clones_keep_a_rush_that_shows_only_on_a_bridge`, in the import's tests, and `drawn/clones.rs` in the end-to-end ones.
