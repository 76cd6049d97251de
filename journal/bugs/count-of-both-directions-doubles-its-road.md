# A count of both directions gave its road double weight

**Who found it.** Independent testing of a planner's work.

**How it showed.** `EB` 300, `WB` 149 and `Both` 449 were kept as three counts, so a calibration weighed the road twice, and the sum of all counts was 898.

**The cause.** Only lanes were checked for sums.

**The fix.** Where the links of other counts make up a count's own, the same check says whether it is their sum. If so it is passed over, and otherwise it is kept with a warning.

**The test.** `a_count_of_both_directions_is_not_kept_beside_its_parts`.

**The cost.** A report no longer lists that row.
