# An hour was counted again beside its halves

**Who found it.** Independent testing of the readers of files.

**How it showed.** The sum of all counts was 1,500 for 900.

**The cause.** Sums were sought among lanes and directions, but not among periods.

**The fix.** One check finds any count whose links and period are filled by others that add up to it. Any overlap that remains is in a sum only once.

**The test.** `a_count_that_overlaps_another_is_in_no_sum_twice`, and `the_same_traffic_meets_the_same_criteria_in_any_shape`, in `crates/cli/tests/end_to_end/tallies.rs`.
