# An unpriced piece made a toll road charge twice

**Who found it.** A reading of the fixes to the importer.

**How it showed.** A trip paid 6 for 3 over a way with `toll=yes` and no `charge`, or over two halves that a project put in place of a link.

**The cause.** A charge is waived only after a link that has the same.

**The fix.** Such links get the road's charge: `osm/toll_gaps.rs` and `project/toll_roads.rs` say which. Waiving it after a run of several links was rejected, since a vehicle in the queues knows only its last link. Pricing every link that leads from the road back to it was rejected too: one bridge would price a whole motorway network, or a free road beside it.

**The test.** `a_piece_without_a_price_does_not_cut_a_toll_road_in_two` in the import's tests, and `crates/cli/tests/end_to_end/toll_roads.rs`.

**The cost.** Whoever drives only on such a piece now pays. A way with no `toll` tag still ends a toll road, as the road between two toll bridges must. So does an added link beside an open piece, if free roads lead onto it too, unless a `[[toll]]` gives it the road's price.
