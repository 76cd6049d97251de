# Clones flattened a rush of small origins

**Who found it.** Independent testing of the fixes.

**How it showed.** With four plans at each origin in a rush of 15 minutes, a widening saved 75 hours, and 142 by hand.

**The cause.** Four plans could never give the evidence that they follow all trips.

**The fix.** Under eight trips are asked for less evidence. To ask less of all failed the test of steady flows.

**The test.** `clones_keep_a_rush_of_small_origins`.

**The cost.** A steady origin follows others' peaks a little more often.
