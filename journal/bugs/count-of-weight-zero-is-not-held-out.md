# Count of weight zero is not held out

**Who found it.** Independent testing of studies and verdicts.

**How it showed.** Five counts of weight 0 were reported as fitted.

**The cause.** The draw overwrote what the rows had said.

**The fix.** The draw is among the other counts.

**The test.** `a_calibration_heeds_a_weight_of_zero_and_counts_car_pools_as_cars`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** None is known.
