# Pairs of zones changed by more than `--max-change`

**Found by** independent testing of studies and verdicts.

**How it showed.** With 10 trips a pair and a bound of 20%, 13 of 132 pairs had 14 to 16.

**Cause.** Fractions were carried within each origin node, so a pair of zones was rounded once for each pair of its nodes.

**Fix.** They are carried within each origin zone, by destination zone, class and time. The largest pair now has 12.

**Test.** `reweighting_rounds_once_for_each_pair_of_zones` in the import's `recovering.rs`.

**Cost.** A single node of such a zone may now be out by more than one trip.
