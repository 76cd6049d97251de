# Traffic elsewhere hides a rush on a bridge

**This is open.** Independent testing of the fix for clones found it, and `9ef12375` has it too.

**How it shows.** A rush of ten minutes between scattered places crosses one bridge. With steady traffic on another road, its widening saves 0.3 hours on clones of a sample, and not 50.

**The cause.** No origin or destination shows the rush, and nor does the total.

**What was tried.** [Always to keep five minutes](../imports-without-guesses.md#clones) keeps any rush, but made a steady road's saving 14 times too large.
Groups by the links of the imported routes were not built: each of a route's many links would add its false alarms.

**The test** is among the known issues.
