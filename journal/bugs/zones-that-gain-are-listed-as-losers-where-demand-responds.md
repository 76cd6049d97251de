# `measure` listed zones that gain as losers

**Who found it.** Independent testing of a planning office's work.

**How it showed.** No drive got slower, and a zone gained 11.7 hours. The page said that it lost 6.33, with 99% confidence.

**The cause.** Its mean time rose because more of its trips went far.

**The fix.** The page has the part of each zone's change that comes of where its trips go, by class and destination. A zone in which that is over a tenth is neither a winner nor a loser, and the page says why and points to `surplus.csv`. This also holds for `--against` and for connected trips.

**The test.** `test_a_zone_whose_trips_go_elsewhere_is_no_loser`.

**The cost.** `measure` holds two sums for each pair of zones and class.
