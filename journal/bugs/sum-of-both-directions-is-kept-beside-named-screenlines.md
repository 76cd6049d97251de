# A road's sum was kept beside directions that had screenlines of their own

**Who found it.** Independent testing of a planner's files.

**How it showed.** The summary had 2,400 vehicles for 1,200, with no warning.

**The cause.** A sum was compared only with counts of the same screenline and period.

**The fix.** It is compared with all those that fill its links and period. If only the sum names a screenline, it is kept for that line alone.

**The test.** `a_count_that_overlaps_another_is_in_no_sum_twice`, and `the_same_traffic_meets_the_same_criteria_in_any_shape`, in `crates/cli/tests/end_to_end/tallies.rs`.
